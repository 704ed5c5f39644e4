# Tests had been eased after they failed

Status: fixed.

**How it showed.** A reading of the history up to 580e070 found tests that had been eased, moved out of CI or given excuses after a failure, and failures that nobody had explained.

**The cause.** When a test failed, it was too often the test that changed.

**The fix**, for each:

| what had happened | now |
|---|---|
| A test demanded that a recovery strand its voters. The simulated operator helped more after a seed failed. | [Both are undone](bug-two-good-disks-stranded.md), and the system is fixed. |
| The seeds known to fail lay beyond what CI plays. | CI plays them, and each is also a scenario. |
| The slew began before the node started. | [The first scenario is back](bug-fast-slew.md), and the system is fixed. |
| The simulator excused wrong reads. | [Its own page](bug-simulator-excuses-clocks.md). |
| `perch verify` skipped a last pause, and two tests were made easier to pass. | They are as strict as they were, since 306dd45. |
| That a poor clock slows only its own node was checked on real daemons only with `-idle`. | That stays, since a busy machine fails it. CI holds the same rule on simulated time, to 5 ms in place of a share: `TestR17PoorClockSlowsOnlyItsOwnReads`. |
| `TestHotKeys` allowed reads on `wide` the bound + 29 ms, for + 5. | They get + 5 again, and besides only what the same run's writes gain over `stampedFloor`, below which no write can go unless reads wait. The flat limit was looser than that for some clocks and unreachable for others: trials 5 to 8 failed it, at 580e070 too. CI now plays those. |
| It allowed other keys' writes the floor + 35 ms, for + 15. | That cannot be put back. [Writes are released in log order](bug-log-order-release.md), so they wait for the stop times of those ahead. |
| CI ran no faults on real processes, and a missing tool was a warning. | `TestRealProcessesGiveRightAnswersThroughFaults` in blackbox runs eight faults under load and judges the record. A missing tool fails CI. |
| A test of trickling links slowed the link of a former leader. | It asks who leads first. |
| No test held the way round Pebble's panic on closing. | `TestAStoreThatStopsSeesOutItsCompaction` failed 20 times of 20 without it. |

**What is not a test's fault.** Some misses of speed were never explained: [write p99 under illness](fault-runs.md), [a lapse under large writes](overload.md) and [stalls at 100,000 writes a second](../docs/performance.md).
We did not trace them. Nor did we trace trial 32 of `TestHotKeys/wide/50ms`, beyond CI, in which writes take 409 ms against 375.

**The cost.** CI takes about two minutes longer.
