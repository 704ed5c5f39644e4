# The sixteenth check from outside

This checks Perch against [the list of promises](../promises.md), which now runs to P191. Its author wrote none of Perch.
Every node and edge was its own process, with its data in memory. Several runs at once shared six or eight cores, which were often full.

No judged run showed a lost write, a fork, a write that applied twice or a stale read. **The check as a whole did not pass.** Promise 5 was missed in four floods, one run has no verdict, and two are void.
It must be repeated on idle cores.

## What failed

| run | what was seen | cause |
|---|---|---|
| F 1403, twice; 1404; 1604 | Writes resumed up to 1.34, 1.08, 1.01 and 1.43 s after the leader paused. | The cores were full. That is likely to be the cause, but no run has shown it. |
| G 1502, beyond memory | The cluster did not come back. No node gave its log, so no answer could be judged. | An emptied voter took 51 s to catch up. The recorder waits only 40 s, and then stopped a second voter. All waited, as P7 says, and it ran no `perch recover`. |
| the same | That voter gave up on a healthy source after 33 s, with at least 430 of 538 MiB, and began again. | By the code, the 32 MiB that a source must send in 30 s are counted after compression. These values are mostly zeros. |
| G 1603, on `random` | Good clocks were blamed at all five nodes, at one of them 61 times. Notices stayed off. | All links of two regions lean 40 to 60 the same way, which is [a known issue](../bugs/lopsided-links-pass-for-bad-clocks.md). The other three regions' links do not. |
| F 1404 | Void: 21,640 writes a second, where 25,000 are demanded. | Probably the cores. Its answers were right. |
| G 1602 | Void: 72 answers to `DBSIZE`, where 100 are demanded. | The same. |

## What the recorder and judge have gained

C, F and G are those of [the last check](outside-check-15.md).

- **Restores.** The nodes make scheduled backups during the faults. Once all are dead, six new clusters are restored: to three positions, two times and the end. Every key must be the model's at that position.
- **Counts.** `DBSIZE` goes in a pipeline between two `XLEN perch:log`. It must be the model's count at a position between them.
- **Two releases.** 6106633 forms the cluster. Nodes and edges change release when they restart, and the voters stay mixed.
- **Lost ranges.** Pins take ranges from the caches' nodes: by turns one that nobody reads, and one that is cached.
- **`random`.** Regions lie anywhere on a sphere. Each link divides its round trip by 45 to 55 or 40 to 60.

A run that missed promise 5 used to have "pass" on its own line. It now says so there.

## The runs

| seed, and what it did | commit | load | result |
|---|---|---|---|
| G 1601: backups on `random`, 1 ms. Kills, cuts, bad disks, two recoveries | 52f27ec | 140,009 reads, 10,644 of them in restored clusters | passed |
| G 1602: `DBSIZE` beyond memory, on `rough` | ece6d7a | 652,249 reads; 152,481 writes | void |
| G 1603: lost ranges on `random`, 1 ms | ece6d7a | 108,979; 33,614 | right answers, but too few hits and no notices |
| G 1603 on `kestrel` | ece6d7a | 141,891 hits; 41,451 entries | passed |
| F 1604: two releases on `random`, 1 ms | ece6d7a | 29,298 writes a second | right answers; **missed** promise 5 |
| G 1605: two releases, with caches, on `rough` | both | 335,560 hits, in the second | passed |
| C 1606: two releases, with a change of members | ece6d7a | mixed commands | passed, in its second form |
| G 1501, 1503, 1504 | 52f27ec | as before | passed |
| G 1502 | 52f27ec | as before | **no verdict**; the two scripts after it ran out of time |
| C 1311, 1312, 1401, 1402; the operator's steps | ece6d7a | as before | passed; writes resumed within 604 ms |
| F 1313, 1314 | ece6d7a | 46,224 and 36,655 a second | passed; 407 ms |
| F 1403, twice, on `rough` | ece6d7a | 31,386 and 27,955 a second | right answers; **missed** promise 5 |
| F 1404: gathered saves | ece6d7a | 21,640 a second | void; **missed** promise 5 |
| `blackbox`, 1607: six faults | ece6d7a | light | passed; 539 ms |

Two new runs were void at first, and were changed. Neither change has had a second reader yet.
1606 happened to roll no node back, so it now ends with a rollback if there was none. 1603 now also runs on `kestrel`, with all its demands. On `random` it keeps all but those for hits and notices.

## Planted faults

Every fault that was planted in a judged record or run was noticed. New ones are a count that is out by one, a restore that is one write short, a write that is not in the log, and an unknown error.

**One broken build was not noticed.** Its nodes kept their caches when they lost a range from which they had lent keys. Neither form of 1603 showed a stale read.
Probably such a node still hears of each write before its client does. So these runs are no evidence for that guard.
A later test on real processes is: with the guard taken out, `compat.TestACacheLosesAKeyWithItsNodesRange` had a stale read in 4 runs of 4.

## The demonstrations of earlier bugs

At 52f27ec, four at a time beside other runs, 43 of 51 were quiet.

| demonstration | result |
|---|---|
| `takeover-with-a-second-sick-voter` | It shows: 3 of 5 trials took over 1 s, and 1,130 ms at worst. That is a known issue. |
| `takeover-is-cold-when-backup-is-down` | **It shows: 3,500 ms.** A write took up to 1,066 ms before the pause. To tell load from a fault, it then ran once alone at ece6d7a: 677 ms. |
| `slow-disk-stalls-every-write` | Void: the cores could not carry its load. Alone at ece6d7a it was quiet. |
| `restart-with-a-voter-down-stops-all` | It shows, and is an assumption of guarantees.md. |
| `failed-recoveries-fork-the-log`, `import-fence-reused-after-restore`, `old-address-stops-majority`, `second-recovery-loses-new-writes` | Out of date. Their adapted copies were quiet at ece6d7a. |

## Promises that were weakened since 4277865

This compares guarantees.md, the list of promises and parts of security.md. It does not compare every page.

| promise | the design's leave | in CHANGELOG.md at ece6d7a |
|---|---|---|
| A client that stalls in a pipeline for 2.1 s, while its node stops, may resend it. | No: it allows that from 3 s. | Yes, as an open bug. |
| Large hashes and sets no longer come in byte order. | Only [the journal's](../large-collections.md). | Yes. |
| A clock that is 15 ms out gives a stale read in 3 of 60 simulated runs, and at 6106633 in none. | Yes: under half a round trip may go unseen. | **No.** |

security.md also says that a flood of strangers closes only its own connections. It has lost 4277865's exception for a caller at the same address, which is still a known issue.

## Not checked

P179 to P183, P186, P189, the time in P188, and whatever the last check left out, but for the rolling upgrade. So there was no S3, no backup under a flood, and no loss of power.
Old sides were tried only by the demonstrations. G's loads are far below 25,000 writes a second.

## The repeat on 8f9406a

**It failed: 27 of 29 runs passed,** on an idle machine. Those showed no lost write or stale read, and writes resumed within 914 ms. Neither failure was mended or run again.

In `rolling-caches`, a voter panicked while it fetched a snapshot. `Replica.survey` passed a nil roster view to `Meetings.Note`, along with keys from the lender.
The stack's line numbers fit 6106633, but 8f9406a makes the same call. So nothing shows that it needs mixed releases. The likely mend is to skip that call until the node has a view. It has no test.

The voter was not started again, and the cluster then waited for it, as it does after a majority has restarted. No log could be fetched, so that run's answers were not judged.

`rolling-mixed` ran out of time with no verdict. The cause is not known.
