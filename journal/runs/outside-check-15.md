# The fifteenth check from outside

This checks caches, data beyond memory, collections, blocking pops, followers, notices and SIGHUP against [the list of promises](../promises.md), which now runs to P174. Its author wrote none of Perch.
Every node and edge was its own process, and each run had its own network namespace. The runs shared five cores of a busy machine. Their data folders were in memory.

No run showed a lost write, a fork, a write that applied twice or a stale read. Two other promises broke, and both are fixed. Promise 5 was missed in two demonstrations.

## What broke

| promise | what was seen | state |
|---|---|---|
| P154 | Through a caching edge or Go client, `ZRANGE … WITHSCORES` gave RESP3's nested pairs to a client of RESP2. It happened when the read waited for a write, and the cache then kept that reply. G1, G2 and G4 met it 85 times. With no faults, a script met it in 2,058 of 2,901 reads. | Fixed in cc906d0. The script then got none. |
| P167 | When a user lost a right to read, SIGHUP closed each of its connections that had any command in flight. Only blocked ones should close. G4 met it once, and a script showed it with one `INCR`. | Fixed in 0f3e338. The script and the same run then passed. |

## The new recorder and judge

**G** uses the earlier checks' processes, proxies and faults, with a model of its own. It shares no code with Perch's checkers. Its clients use each node, two edges and two Go clients.
Every write has a number of its own, so it can be found in the log. Each blocking pop also names a key of its own, so all its attempts can be found.

The judge replays the log on the model, and compares each write's reply. It then gives each read the earliest position that explains its reply.
That position must be no earlier than any that an answer had shown before the read began, on any key. It must hold no write that was sent after the read ended.

- Each cache reads a hot key as soon as a write to it is acknowledged.
- Followers may read only their prefixes, and change nodes about every eighth read.
- The `sighup` lane first gives one node a bad file. It then grants or takes a user's right at all nodes, while that user reads at nodes and edges.
- At the end each node gives its whole log, its collections, and the 130,000 keys that were loaded to exceed memory.

A run is void unless it met what it is for. `INFO`, the metrics and `CacheStats` must count hits, reads of the disk and announced batches. The model must count collections that crossed 4 KiB both ways.

## The runs

All of G's runs have the distances of `kestrel`, and faults of edges. The loads are those at f771b13.

| run | seed, and what it did | load | 5020e67 | f771b13 |
|---|---|---|---|---|
| G1 | 1501: three voters and a reader. At once: kills, cuts, packets, roster changes, backups | 287,289 reads; 7,401 writes; 191,308 hits; 287 crossings; 1,749 pops | **failed** P154 | passed |
| G2 | 1502: 511 MiB of values, with `--memory 128MiB`. One node at a time is killed, paused, rolled back, cut off, emptied and terminated | 983,126; 157,420; 274,611 hits; 160,120 misses of memory | **failed** P154 | passed |
| G3 | 1503: five voters, each with a narrow range. At once: kills, a crash of all, pauses, cuts, packets | 210,355; 27,834; 217,325 hits; 9,456 announced batches | passed | passed |
| G4 | 1504: 28 SIGHUPs, amid kills and pauses | 422,285; 8,975; 153,278 hits; 2,139 pops | **failed** P154, P167 | passed |

Followers got 57,420 entries in those four. Of the 3,888 pops that took an element, 25 had an unknown outcome, which P159 allows to lose it.

[The last check's](outside-check-14.md) runs were repeated with the same seeds. All passed.

| commit | seeds | load | slowest resumption of writes |
|---|---|---|---|
| 5020e67 | C: 1401, 1402 | 149,325 reads; 21,612 writes | 625 ms |
| a8bd91c | C: 1311, 1312 | 111,530; 27,379 | 649 ms |
| 0f3e338 | F: 1313, 1314, 1404, and 1403 with 1 MiB of retention. Also the operator's steps | 36,788 to 51,168 writes a second | 611 ms |
| f771b13 | F: 1403 | 42,915 a second | 615 ms |

## Planted faults

Each run of G spoils 9 to 15 answers in its own record, and demands that the right check blames each one. All were noticed.
They are reads and ranks that are stale by one write, a wrong count, a refused write that ran, and a pipeline out of order. Pops lose an element, get one twice, or time out on a full list.
Followers skip, repeat, or see another key. A user reads without the right. G's `same-log`, `only-sent`, `at-most-once`, `acked-in-log`, `log-real-time`, `backup` and `known-errors` have no plant of their own.

G1 also ran on a build whose sub-leases were about ten times too long. It blamed 5,106 reads. The earlier checks' plants were all noticed again.

## The demonstrations of earlier bugs

At 1f0be7b, three at a time beside the other runs, 44 of 51 were quiet. Of the others:

| demonstration | result |
|---|---|
| `takeover-with-a-second-sick-voter` | It shows, as before: 3 of 5 trials took over 1 s, and 1,109 ms at worst. That is a known issue. |
| `takeover-is-cold-when-backup-is-down` | **Writes resumed after 1,093 ms.** The cores were shared, and a write took up to 936 ms before any fault. To tell load from a regression, it then ran alone, once on each build: 654 ms at f771b13, and 742 ms at 4277865. |
| `restart-with-a-voter-down-stops-all` | It shows, and is an assumption of guarantees.md. |
| `import-fence-reused-after-restore`, `old-address-stops-majority`, `second-recovery-loses-new-writes` | Out of date, as before. Their newer copies were quiet at 0f3e338. |
| `failed-recoveries-fork-the-log` | Out of date too. Its copy again has no verdict: `recover --yes` refused, and named the old disk. |

## The promises

| promises | verdict |
|---|---|
| The brief's first four, and those that C and F held in the last check | Held. |
| The brief's fifth, P49 | Held in all 20 timed pauses of C and F. Missed in the two demonstrations above. |
| P138, P140, P145, P147, P155, P156, P158 to P160, P162 to P166, P168 | Held. |
| P139, P142, P150, P151 | Held as far as a record shows them. |
| P154, P167 | Broken, and then fixed. |

**Not checked:** P141, P143, P144, P146, P148, P149, P152, P153, P157, P161 and P169 to P174, and all that the last check left out. So no rolling upgrade was tried, and no change of certificates.
G's load is light: under 10,000 reads and 500 writes a second during faults. The floods do not prove that caches or notices were live, and G does not time takeovers.
Loss of power, and reads of a real disk. Collections of more than a few thousand members. Scripts, transactions and lifetimes on collections or cold keys. Followers of a trimmed log. A paused Go client, and slewed clocks at caches.
