# Tests had been eased after they failed

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** A reading of the history up to 580e070 found tests that had been eased, moved out of CI or given excuses after a failure, and failures that nobody had explained.

**The cause.** When a test failed, it was too often the test that changed.

**The fix**, for each:

| what had happened | now |
|---|---|
| A test demanded that a recovery strand its voters. The simulated operator helped more after a seed failed. | [Both are undone](two-good-disks-stranded.md), and the system is fixed. |
| The seeds known to fail lay beyond what CI plays. | CI plays them, and each is also a scenario. |
| The slew began before the node started. | [The first scenario is back](fast-slew.md), and the system is fixed. |
| The simulator excused wrong reads. | [Its own page](simulator-excuses-clocks.md). |
| `perch verify` skipped a last pause, and two tests were made easier to pass. | They are as strict as they were, since 306dd45. |
| That a poor clock slows only its own node was checked on real daemons only with `-idle`. | That stays, since a busy machine fails it. CI holds the same rule on simulated time, to 5 ms in place of a share: `TestR17PoorClockSlowsOnlyItsOwnReads`. |
| `TestHotKeys` allowed reads on `wide` the bound + 29 ms, for + 5. | They get + 5 again, and besides only what the same run's writes gain over `stampedFloor`, below which no write can go unless reads wait. The flat limit was looser than that for some clocks and unreachable for others: trials 5 to 8 failed it, at 580e070 too. CI now plays those, and allows them about + 43 ms. Trials 1 to 4 must also keep to + 29. |
| It allowed other keys' writes the floor + 35 ms, or + 55 with a bound of 50 ms, for + 15. | That cannot be put back. [Writes are released in log order](log-order-release.md), so they wait for the stop times of those ahead. |
| CI ran no faults on real processes, and a missing tool was a warning. | `TestRealProcessesGiveRightAnswersThroughFaults` in blackbox runs eight faults under load and judges the record. A missing tool fails CI. |
| A test of trickling links slowed the link of a former leader. | It asks who leads first. |
| After failures, blackbox excused `UNKNOWN too old`, and `TRYAGAIN` in a leader's move. | Both are [documented](../../docs/commands.md#errors), but the excuses were wider. The first now needs the log's tick to be 30 beyond the stated one, also if the first copy got no answer. The second needs 2.8 s behind a read or a transaction, and no longer behind a plain write. `TestEveryCheckCanFail` has a case for each. |
| Its mix `chases` was given more writes after a resume of 1.04 s. | That stays. The node was sent its first write only after 689 ms, and [the limit is the same](../runs/outside-check.md). We did not play that seed again with the old mix. |
| No test held the way round Pebble's panic on closing. | `TestAStoreThatStopsSeesOutItsCompaction` failed 20 times of 20 without it. |

**What is not a test's fault.** Some misses of speed were never explained: [write p99 under illness](../runs/fault-runs.md), [a lapse under large writes](../overload.md) and [stalls at 100,000 writes a second](../../docs/performance.md).
We did not trace them.

**The last trial.** Trial 32 of `TestHotKeys/wide/50ms` failed, at 580e070 too, and lay beyond what CI played. Its lead moves to `syd`, and writes take 409 ms against 375. The other 31 skews pass.
With that skew and no notices, the limit on writes can only be bought with reads. By the plan's arithmetic, `syd` cannot meet it at all: its floor is 372.5 ms, before about 9 ms of jitter and batching.
`aps` meets it if reads of hot keys wait 84 ms, and `use` if they wait 104. Under `syd` they wait 46. Reads come first, so we left the choice as it is.
`TestHotKeysWithASkewThatFailed` plays it in CI. It passes with its limits unchanged, since [the planner turns on notices](../clock-witnesses.md#where-the-leader-is-a-detour) where writes cannot afford the stop time that reads need.

**The cost.** CI takes about two minutes longer.

**Second reading.** In the trials of `TestHotKeys` that CI had played, the new limit on `wide` came to + 5 to + 22 ms, so it was stricter than + 29. But it would have risen if writes got quicker, so those trials now have both limits.
It is not as strict as the first + 5, which trials 3 to 8 miss, and so do both trials with a bound of 1 ms. We corrected one row, and added the two on blackbox's excuses and `chases`. We did not repeat the runs behind the other rows.
The test of real processes passed four runs of four on one core, three of them partly or wholly beside four busy loops. It judges no time but its patience of 90 s.

**Third reading.** We read every line that was changed in a test or a checker since 580e070, apart from the mutants. Each test that went has a successor, or went with its code. But some now allow more than they did:

| what allows more | why |
|---|---|
| Four tests of narrow ranges allow for the writes ahead in the log, and seven of the planner have another policy or load. | [Writes are released in log order](log-order-release.md). That page lists them. |
| The simulated operator corrects a cluster file if a node asks for that. It has since a seed failed. | [A restart waits for the voters that a stale file lists](stale-file-holds-up-a-restart.md). Random seeds cannot find that wait, and scenarios show it. |
| `TestRecoverySeeds` no longer demands that a seed sets a disk aside. | [That is now rare](two-good-disks-stranded.md), and a scenario reaches it. |
| `TestNoisyNodeSitsOut`, the stock clients' tests on a starved machine, and blackbox's check of watches. | See [the tests that failed by chance](flaky-tests.md). |
| `TestOverwritesLeaveNoDiskFullForGood` waits a minute, for 3 s. | The old test was marked as expected to fail, so its limit held nothing. [Two tests on simulated time](one-user-fills-every-disk.md) hold the 3 s. On a real node beside load, writes resumed within 0.6 s in ten runs of ten. |

**A test that was wrong.** Seed 27044947 of `TestEpisodes/old_disk_and_members` waited for `c-1` to serve, although the log that survived had removed it. The simulator took the members from the checkpoint with the highest slot,
and that was of a longer log which a recovery on an old disk had lost. The episodes corrected for that only after they had demanded progress. They now do so before as well, if a leader serves.
No limit, fault or draw has changed. Progress is now also demanded of a node that only the lost log had removed, such as `a-2` in that seed.
CI plays the seed, and `TestProgressIsDemandedOfTheSurvivingMembers` is its scenario. Both fail without the correction. Somebody else has read the change, and agrees that the test was wrong and is as strict now.

**Another that was wrong.** Seed 27051992 of `TestOperatorSeeds` missed an acknowledged write after a restore. That write lay unread on its connection when the backup was taken, at 3.19 s, and was acknowledged at 3.41 s,
so the backup did not have to hold it. The test demands every acknowledged write of either backup, and assumed that none runs once the clients have stopped and the nodes are idle. A write that is still unread when the clients stop is now never read.
No check has changed, and draws move only in a run in which such a write was read before the old cluster was destroyed. CI plays the seed, and `TestOperatorsLetNoUnreadWriteRunAfterABackup` is its scenario.
Both fail without the correction. Somebody else has read the change, and agrees that the test was wrong and is as strict now.

**A check that counted the wrong voters.** Seed 27091080 of `TestEpisodes/old_disk_and_members` said that `b-1` had set its data aside although only one of its two voters had replaced it. A recovery on an old disk had lost the removal of `a-1`,
which only `b-1` still had. Two of the three voters went on, and their leader told `b-1` so, as R14 requires. It stopped leading 9 ms before that report arrived, because `a-1` began another recovery.
The check took the voters from the highest leader of that instant, and that was `b-1` itself. Had the report come 9 ms sooner, the check would have passed. No acknowledged write was lost, and the removal had not been confirmed.

Where a log may have been lost, and no leader serves or leads a later era, the check now takes the voters that the reporting leader had when it sent the report. A majority of them must still show the later era on their disks.
Everywhere else it is unchanged, and so is every limit, fault and draw. CI plays the seed, and `TestSettingAsideIsJudgedAlikeIfTheLeaderHasStopped` is its scenario. Both fail without the correction.
The scenario fails at fd36bc2 too, where the seed passes only because its draws differ.

A second reader agreed that the old check was wrong, but planted two bugs that only the old one caught. The new rule now applies only if no joined majority of the node's own voters runs in its era, and only on the word of a joined ballot's leader.
With those conditions, which are that reader's, it catches both.
