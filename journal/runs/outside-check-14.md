# The fourteenth check from outside

This checks batches, tickets, gathered saves, sessions, datagrams and notifications against [the list of promises](../promises.md), which now runs to P137. Its author wrote none of Perch.
Every node and edge was its own process, and each run had its own network namespace. The runs had four or six cores of a busy machine.

No run showed a lost write, a fork, a write that applied twice, a stale read or a lost message.

## What broke

| promise | what was seen | state |
|---|---|---|
| P135 | Under `CLIENT TRACKING ON BCAST`, an invalidation passed the reply of a read in flight, and was not repeated. The client then kept the old value until the key changed again. C1 and C3 each met it once. With no faults, a script got 26 and 9 stale keys of 400 at a node, and 1 at an edge. Default tracking had none. Such a connection's reads were not noted as in flight. | Fixed in 027df92. The script then got none. |
| P54 | In F2 an emptied voter took one snapshot after another, and was not back in 140 s. They took 24 s, 37 s and over 60 s. With `--log-retention 1MiB`, its source keeps only 16 MiB of log meanwhile, as documented. But snapshots over UDP were slow: 60 MB took 16 s in an idle cluster, and 7.6 s with UDP blocked. | dccdd85 speeds them up. The same run then passed (F9), on six cores in place of four. It still took two snapshots, of 27 s and 7 s. |
| P49, P128 | On four busy cores, writes resumed after 1.01 s in F2, and after 1.2 to 2.2 s in F3. The logs fit an overload, which should add only 0.3 s. The paused leader was barred after 1.7 to 1.9 s. The likely cause is that an overload excuses even a silent holder until it lags by 1 s, and that the new ballot starts this lag afresh. | Open at 8273fdf. It did not show on six cores. [That guess at the cause was wrong](../takeovers-in-an-overload.md). |

## The tools

The earlier recorder's proxies passed only TCP. It now has its own relay for datagrams, with the distances of `kestrel` and the losses of `rough`.
The `packets` lane blocks UDP, drops large datagrams, loses 8%, reorders, and delivers copies up to 8 s late. Another fault leaves only a chain of links, with a voter two relays from the leader.

**C** replays the log on a model, which now also gives each entry's result, messages and keyspace events.

- Each node and edge has subscribers. What one hears must be an unbroken run of the model's messages, from its subscription on. Each message counts as an acknowledgement for later reads.
- Caches, with and without `BCAST`, read a key only when they lack it. None may keep a value for a second after its connection has heard a later position.
- Sessions race copies of numbered writes, and then send numbers from below the floor. Long pipelines read six hot keys.

**F**, the flood, has these additions:

- A writer increments eight keys in turn, so each value tells how many of its writes a read saw. That number must be one for a whole `MGET`, and must not fall along a pipeline.
- Scripts publish their counts. Stretches of `perch:log` must have results that count up.
- `MSET`s offer 200,000 changed keys a second, so that saves are gathered. At the end every key is read at every node. The run is void unless it saw sets being written, and redone.

## The runs

| run | commit | seed, and what it did | load | verdict |
|---|---|---|---|---|
| C2 | 8273fdf | 1401: `kestrel`, five voters, 1 ms clocks. A kill, pauses, packets, edges, the chain, a cut of 7 s | 97,058 reads; 9,368 writes; 120,000 messages | passed: writes resumed in 571 ms |
| C3 | 8273fdf | 1402: `rough`, five voters and a reader. At once: kills, pauses, cuts, packets, 9 bad disks, 11 faults of edges, `FLUSHALL` | 52,500; 12,279; 163,000 | **failed** P135 alone: 637 ms |
| F5 | 8273fdf | 1403: `rough`, five voters. One at a time is killed, paused, rolled back, cut off, emptied and terminated, twice over, amid faults of packets and edges | **43,055 writes a second**, faults included; 15.6 million values read; 524,000 messages | passed: 641 ms |
| F6 | 8273fdf | 1404: three voters of `kestrel`, with gathered saves. Kills, a kill just after a start, 2 crashes of all, 7 faults of edges; 10 starts redid writes | **49,946 a second**; 4.4 million; 228,000 | passed: 520 ms |
| C4, C5 | 8273fdf | 1311, 1312: [the last check's](outside-check-13.md) C7 and C8, over TCP | 127,528 reads; 31,493 writes | passed: 596 ms |
| F7, F8, O | 8273fdf | 1313, 1314: its floods, and its operator's steps | 46,226 and 38,479 a second | passed: 411 ms |
| F9 | 5e2274d | F2 again, unchanged | 42,266 a second | passed: 649 ms |
| C6 | 255ab88 | 1401 | 99,690 reads; 9,452 writes | passed |
| | | **Earlier** | | |
| C1 | b795353 | 1401 | 92,664 reads; 8,820 writes | **failed** P135 alone |
| F1 | b795353 | 1404, with 80,000 keys a second | 43,236 a second | void: the recorder looked for the sets in the wrong folder. All answers were right |
| F2 | b795353 | 1403, with `--log-retention 1MiB` | 42,019 a second | **failed** P54, and missed P49. All answers were right |
| F3 | b795353 | 1403, with the default retention, as in F5 | 40,745 a second | **missed** P49. All answers were right |
| F4 | b795353 | 1404 | 46,447 a second | passed: 940 ms |

F5 at first took F2's place in the script that repeats this check. A second reader found the system at fault and not the test, so the script has both.

## Planted faults

Eleven were planted in C2's record, and all were noticed. Messages were lost, repeated, swapped, missing at either end, or heard 150 ms early. A cache kept a value, a subscriber outlasted a cut,
a far voter took no write, a result was wrong, and a write ran below its floor. In a flood, a stranger repeated, undid and tore writes, while the recorder dropped messages and altered values and entries. All eleven checks that should notice did.

One of the last check's twelve plants went unnoticed in C4. It dropped a key from a reply to `KEYS` while a `GETDEL` of that key was in flight, so the reply was still right.
It now drops the key that the log leaves alone for longest, and is noticed in the same record. The judge did not change. Nobody else has read this change either.

## The demonstrations of earlier bugs

At 29b2a45, six at a time on six cores, 42 of 51 were quiet. Of the others:

| demonstration | result |
|---|---|
| `takeover-with-a-second-sick-voter` | It shows: 3 of 5 trials took over 1 s when the second voter stopped 300 ms later. That is a known issue. |
| `restart-with-a-voter-down-stops-all` | It shows, and is an assumption of guarantees.md. |
| `slow-disk-stalls-every-write`, `takeover-is-cold-when-backup-is-down`, `woken-leader-stalls-writes-again` | Void: the cores could not carry their load. |
| `import-fence-reused-after-restore`, `old-address-stops-majority`, `second-recovery-loses-new-writes` | Out of date, as in the last check. Its copies of them were quiet at 5e2274d. |
| `failed-recoveries-fork-the-log` | Out of date too. Its copy has no verdict: `recover --yes` refused, and named the old disk. In the last check only attempts that failed at other steps ended so. The cause was not sought. |

## The promises

| promises | verdict |
|---|---|
| The brief's first four, and those that C, F and O held in the last check | Held, but for P54 in F2. |
| The brief's fifth, P49 | Held in all 18 timed pauses at 8273fdf, eight of them under a flood. Missed in 2 of 8 at b795353, on four cores. |
| P110, P113, P116, P117, P119 to P121, P124 to P126, P129 to P134 | Held. |
| P115, P118, P136 | Held as far as a record shows them. |
| P135 | Broken, and then fixed. |
| P128 | **Broken**, as above. That the cluster was overloaded is inferred from its logs. |

**Not checked:** P112, P114, P122, P123, P127 and P137, and all that the last check left out. Loss of power: a crash here was SIGKILL, so a missing sync in a gathered save would not show.
Backups and snapshots while saves are gathered, and deletions among gathered saves. Over 60,000 writes a second. Sessions older than their 160 s. Datagrams under TLS, and narrow links.
Slow subscribers, sharded channels, and tracking with `OPTIN`, `NOLOOP` or `REDIRECT`.

## The repeat after the last fixes
The whole check ran again on 23fe0e5, with the same seeds, on 32 idle cores. All of its runs passed, the one with 1 MiB of retention too, and each planted fault was caught.
The five floods had 19 million acknowledged writes, at 38,000 to 51,000 a second. Writes resumed within 719 ms of each timed pause of a leader.
That does not clear P128, which broke on starved cores.

A second reader checked the one change to the checker. A planted fault now drops a key that nobody is deleting, and no rule of judging changed.

## A second repeat, which failed one run
After a fix to scans, it ran once more on 8fe1a40. Fourteen of its 15 runs passed. **`rough` failed one of its 153,250 checks of the order of messages.** Its reads and writes were all right.

A client subscribed to `ch:a`, and then to `ch:b*`. Just 56 µs after the second confirmation it got a message of `ch:a`, without the one of `ch:b` that the log has before it.
By the code, `Session.Run` sends a confirmation ahead of the messages that are already queued. So both messages would be older than the subscription, and only look newer. In Redis a confirmation keeps its place.
We did not confirm that from the record. The check was not changed, or run again.

It has since been fixed. `TestAConfirmationKeepsItsPlaceAmongMessages` showed that order without the fix, and its mirror image at `UNSUBSCRIBE`.
A confirmation now goes just before the new subscription's first queued message. We rejected a marker from the hub at the exact place: an edge that changes nodes meanwhile would get several.
