# Testing forced recovery

Someone who had not written the code tested [recovery by seal, stage and commit](../recovery-by-seal-and-commit.md) on real processes, from d770057 to ccce9b5.
No acknowledged write was lost, except where a recovery had committed on an old disk. Apart from that no read was stale. No nodes ended with different values, and none crashed.

The nodes ran on four cores of a busy machine, and nftables cut their links. A proxy in front of the admin ports struck just before or after a chosen order reached a chosen founder.
A writer and a reader ran at every node. Each `INCR` had to give a new number above all that were acknowledged before it began, and each `GET` had to be at least that.
In the later runs each write also had a key of its own, which showed at the end that none had run twice, or had run after a refusal.

## What broke

| find | evidence | state |
|---|---|---|
| One dead link left a sealed cluster waiting for good. | Of five voters two were lost, and one needed a snapshot. It reached the keeper only through the third, and snapshots are not relayed. Each command gave up after 30 s. 4277865 recovered in 2 s. | Fixed in a551d77: any founder within reach supplies it. |
| The command advised restoring a backup while all the data was there. | It said so of a voter that had moved to a new address, and of one whose link stalled for 12 s during a snapshot. With too few disks it did not name `perch backup folder`. | Fixed in a551d77 and 692ff2d. |
| Nothing said that a slow founder may be stopped, if the majority does not need it. | By reading. | Fixed in 692ff2d. |
| A guard of `Log.voidFrom` had lost its test. | Its old mutant passed the tests of `paxos` and `recovery`, and the simulator's short tests of recovery. | A new test fails with that mutant. |
| A sealed node that is cut off says only to run the command again. | If the rest have recovered without it, the command answers that there is nothing to recover. The node rejoined within 3 s of the heal. | Open. Only the wording is at fault. |

## What held

| case | runs | notes |
|---|---|---|
| Random outages of three or five voters, some with a reader. | 144 rounds, 71,533 writes, 109,510 reads | At any step the command was killed, paused or doubled. Founders were killed, stopped, paused, emptied or swapped, and absent voters returned, some on old disks. The old side was killed, paused or cut off. The last 34 rounds were on ccce9b5. |
| A promotion or removal that may have reached only some logs, and then a crash of all. | 35 | Up to three interrupted commands followed, each with any majority. |
| An old disk among the founders. | 56 | Nothing was lost unless some founder had been told to commit. See below for five of them. |
| Folders from finished and unfinished recoveries of 4277865. | 28 | The old command was killed 0 to 3.5 s after its ballot began. Only a few clusters then opened sealed, or with voters in different eras. |
| `perch backup folder` after a crash at each step. | 24 | Any two folders of three, or all three, restored every acknowledged write. |
| A founder far behind. | 3 | It took 6 s for 600 MiB of log and 14 s for 1.5 million slots. A snapshot at 1,000 KiB a second, with a stall of 12 s, took 179 s and one command. |
| Snapshots after a551d77. | 4 | Two laggards, a source that was itself behind, and a laggard in another era. A kill that was meant for the source mid-transfer came too late. |
| Eight commands at once. | 4 | All succeeded in 3 s, and none sealed twice. |
| A voter that is sealed alone, just as the majority returns. | 2 | It rejoined by itself in 5 s. Where it was itself part of that majority, every node said to run the command again, and that worked. |
| Sentinels, scripts and tokens. | 2 | Sealed nodes named no master. The lost region got another in 4 to 8 s. A repeated `ONCE` gave its first reply, and deadlines kept running. `EVALSHA` was checked in one run. |
| An operator's days. | 1 each | A lost region was replaced under a new name, and its voter then returned. A laggard recovered with a voter that its file lacked. Others had a removed voter that did not know it, a spare in the file, or an emptied voter. |

Five runs with an old disk ended with a node out of service. The test script could make a cut just after its last heal. The one run whose logs we read had such a cut, and its folders recovered in 3 s.
In the other four the command had left that node out, and a deliberate cut gave the same picture until it was healed. With the script corrected, 17 runs all ended in service.

A voter that has moved cannot take part until the survivors have restarted with the new file, as the guide to operations says. We saw that refusal, and did not go on to the restart.

## The tests that were replaced

We compared each function that 7e62767, cbbbde1 and 58f6fde changed, added or deleted in a test file, and the simulator's own changes in the first. The tables of mutants were only spot-checked.

| tests | verdict |
|---|---|
| Those of known bugs, made ordinary. | As strict. The recovery on narrow links keeps its script, limits and seeds. `TestCleanRestartBesideADeadVoterWaitsAndSaysWhy` demands the opposite of the old test, which is now an assumption. |
| Those of consents, elders, replaced voters, long tails and leftovers, moved to the new steps. | As strict about what a user sees, and several now run at every step. |
| Those of a failed recovery on an old disk. | As strict until the first commit. From then on they demand only one log, and the write in `DISPLACED`. That is the stated assumption. It begins when any one founder commits, although the command may yet fail. |
| `TestR14RestartAfterAFailedRecoveryWaitsAndLosesNoWrite` | Weaker by design: the operator must repeat the command. It still demands the write, and now the message too. |
| `TestR14RecoveryOfFormerVotersYieldsToARunningMajority`, `TestSalvageNamesNoSideThatWasOverruled` | Weaker by design: the operator empties the old disk. The running majority must still keep its writes and its data. |
| `TestR14StuckRecoveryGoesOnWhenItsFounderIsStopped` | Weaker. One founder can hold up a recovery that does not need it, as in the first find. The command now says how to go on. |
| `TestSettingAsideIsJudgedAlikeIfTheLeaderHasStopped` | Weaker, but it tests only the simulator's check. That check now also fails a run in which a node with an agreeing log sets its data aside, unless writes may have been lost. |
| `TestR14LeftoversBeforeVoidSlotsOutrankNothing` | It was deleted while its guard stayed. `TestLeftoversBeforeVoidSlotsAreVoidedToo` now holds that. |
| The other deleted tests. | Their mechanisms are gone. |
| The seeds, where half of the commands are unsteady and all were before. | A lighter workload. With all unsteady again, `TestRecoverySeeds` and `TestLossyRecoverySeeds` passed on 0443eb4, so it hides no failure there. |
| Four changes that had not been listed. | Harmless. They are in `TestR14NoWriteIsAcknowledgedBeforeItsEraIsSaved`, `TestR14NodeOfAnotherEraGetsNoLease`, `TestR14RecoverTrustsADiskThatHasRejoined` and `TestSeedsThatRecoverBesideARemovedVoter`. |
| The CI's changes to tests. | As strict. The wait in the test of a handover passes no simulated time. A mutant must still fail in the named way, and the simulator's lane plays the same seeds without it. The 18 long tests skip only under `-short`. We did not check the added calls of `t.Parallel`. |

## Not tried

- Distance between regions: all but the narrow link had no delay. So the old side's leases had probably lapsed before most recoveries ended, and only the simulator tests that overlap closely.
- Real power cuts, and slow, full or damaged disks. A killed process loses nothing that it has written.
- Logs too old to compare, and folders of disk formats 3 and 4.
- A recovery during a dispute, or beside a node that has stopped for good.
- TLS, seven voters, and stock Sentinel clients.
