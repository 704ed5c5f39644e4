# Testing the applier, the catalog, sorted files and notices

A tester who wrote none of the four read their code, and then ran real processes on two to four busy cores. We found no lost write, fork or wrong read. We found a crash, a data race and two faults in the use of the disk.

## What broke
| what we saw | cause | mend, and its test |
|---|---|---|
| Nodes beyond memory exited with "too many open files": two of three at a limit of 512, and one with a full client port at 1,024. 754e7f0 did so at 512, and reached 983 of 1,024. | A compaction of the log opens up to 256 files, each twice. The catalog came on top of that. | The limit bounds the log's layers, and a new catalog opens few files beside the old. We then saw 327 and 726 at most. `store.TestTheLogsCompactionsFitInALowLimitOnOpenFiles` |
| A race during `perch backup`, under the race detector. We saw no harm from it. | The applier answered the backup's barrier, and so changed a list of the loop's. By reading, an answer could be lost, or pass with a status from before the barrier. | Operators' answers go by the loop. `node.TestAnOperatorsAnswerWaitsForTheLoop` |
| A node without room for a snapshot asked for it four times a second. Its source's log grew steadily, to 108 MB with 8 MiB of retention. | Each request renewed the same image. | It asks for a new one when it has room, or after a minute. `store.TestARefusedSnapshotIsNotAskedForAgain` |
| After `FLUSHALL`, a backup still had 323 MiB of 371. With 754e7f0 it had 64, which is the stream. | Pebble drops a deleted range's files only below the first level. | That level is compacted after `FLUSHALL`: 66 MiB. `store.TestClearedKeysLeaveTheFirstLevel` |

With the last two mends, the node without room came back a minute after the data was deleted. While it waits, only its log gives the cause, and `perch status` does not.
A restart just after `FLUSHALL` forgets that compaction.

## What held
Three nodes took pipelines of strings up to 900 kB, pairs of keys, scripts, large hashes and sorted sets. Each read of those keys was checked against the versions that were acknowledged, seen and sent.
Each run ended with a read of every key at every node, a backup, a restore into empty nodes, and the same reads again. `DBSIZE` was compared with `SCAN`.

| build | setting | faults | reads | writes |
|---|---|---|---|---|
| 819e53f, race detector, notices | three runs, one of them shown to be beyond memory | kills, stops, pauses, emptied disks, `FLUSHALL`, backups | 599,000 | 124,000 |
| f1472d7 with the first and third mends | beyond memory, 512 open files | those, a kill of all, flipped bytes in the state's files, and the end of either side of a snapshot | 1,371,000 | 655,000 |
| the same | beyond memory, from killed nodes of 4277865 and from its backup | an emptied disk | 1,270,000 | 109,000 |
| all four mends, race detector, notices | in memory | as in the first row; no race | 199,000 | 78,000 |
| all four mends, notices | beyond memory, 512 open files | kills of one and all, stops, `FLUSHALL`, backups, a broken snapshot | 858,000 | 466,000 |

One more run of the last build **did not finish**. After a million right reads it stopped a snapshot's source before the emptied voter had joined. That is two voters of three, so the cluster waited, as R14 says and as the source had warned.

`perch verify` passed twice with notices forced on, five nodes and no edges: 32 faults before the last mends (seed 31), and 29 after (seed 2800075954).

## The node that was not ready for six minutes
[That run](../notices.md) had ten nodes and five edges on two cores. We sampled every node's `/readyz` for about 45 s, with the same seed and cores. These are the shares that were ready, from one run each.

| | notices forced on | ordinary |
|---|---|---|
| with edges | 0 of 110 | 0 of 110 |
| without | 66 of 110 | 59 of 100 |

So notices are not the cause. Origins had nearly stopped sending them, at two a second. Each node had a seventh of a core, receipts were up to 1.2 s late, and every follower was on probation (R10).
A holder is readmitted only after it has been punctual for a while, which none was. Without leases, reads go through the log, which adds to the load. We changed nothing.
754e7f0, whose `verify` has no edges, had 125 of 160.

## Second reading of changed tests
| change | verdict |
|---|---|
| `loader.TestUsersTakeTurns` expects `abcdXYe`, and not `aXbYcde` | **Weaker**, by three reads. It follows a deliberate change, and its author said so. |
| The longest turn of a loop leaves out the applier's waits for the disk | Measures less, with the same 50 ms. The loop no longer makes those waits, and clients' limits are unchanged. |
| Five mutants are now caught by unit tests, and not by scenarios | **Weaker**, as their author said. We did not run them. |
| `TestKeysDeletedDuringASnapshotGiveBackRoomAfterIt` | Stricter: same workload and limit, checked at once, and it awaits ample room. |
| `TestDamageIsNotPassedOn`, `TestASlotsChangesComeAtItsEnd`, `TestKeysAreRemovedWithoutReadingTheirValues` | As strict about what a user sees. |
| `TestReadsAreFetchedOnlyWhileTheDiskIsSlow`, `TestAGuestLeavesAnEvictedKeyToTheReceiver` | Gone with their mechanisms. Their successors let no miss hold up a tagged read. |

In the commits of these four mechanisms that we read, we found no unlisted change to a limit, timing, workload or seed of a test that 754e7f0 has.

## Not tried
Data over 400 MB, a cold disk and so the catalog's direct reads, loss of power, a disk that fills during a transfer, a broken `perch backup` or `perch restore`, and file systems without hard links.
Origins were killed and frozen at random while they sent notices. We did not aim at the moment before a submission, or count sweeps.
