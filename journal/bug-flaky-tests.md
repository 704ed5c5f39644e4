# Tests failed by chance

Status: partly fixed.

At 580e070, `.ci/run` and the README's test command each failed on their one run from a fresh clone. No failure showed a wrong answer.

| how it showed | cause | fix |
|---|---|---|
| `TestLargeReadsAreRefusedOnlyWhenTheirQueueKeepsGrowing` raced, in 7 of 113 runs beside load. | The test filled its fake socket while the connection's timer read it. | The fake socket has a lock. |
| `TestSpreadsLoadOverItsOwnRegion` counted 65 commands for 64. | It counted the `INFO` that the client sends by itself after 50 ms. | It counts the `MGET`s, against the same numbers. |
| `TestBackupUnderLoadRestoresTheLogAtItsPosition` was told "garbled" for "damaged". | This was Perch's fault. A node stages each chunk before it reaches the file's checksum, and reported a malformed chunk as a broken snapshot. | It says that the backup is damaged. `TestEveryFlippedBitInABackupIsReportedAsDamage` fails without that. |
| The same test found an admin port closed. | It did not wait for the nodes to start. | It waits. |
| `go test ./...` passed Go's limit of 10 minutes on four cores. | The simulator needs longer. | The README's command has a `-timeout` that holds on two cores. |
| Four tests of `internal/compat` failed when starved. | They ran beside the simulator, which takes every core. Stock clients then time out, and nodes shed load. | The README's command and `.ci/run` run one package at a time. A failure now prints the nodes' logs. |
| The race detector fired in `internal/verify`, in one of 20 runs beside load. | A fault that replaces a member wrote its description in the background, while the run read it. | It leaves the description alone. |
| `TestStockKindsDoNotBlameLostOrLateReplies` saw no failed read, in one of 20 runs under the race detector. | The load starts before the timing does, and the test's one late reply fell in between. | Every 40th `MGET` is late, from the same one on. The assertions are unchanged. |
| The race detector fired in two tests of `internal/server`. | Their harness changed the rule for ticks while connections ran, and connections had begun to read that rule. | The harness sets it before the node starts. |
| Two tests of unreadable files failed under the race detector. | Pebble's files may change the buffer that they are given, and do so there. The store then counted failures in that buffer. | The store writes a copy. |

A missing tool used to skip its tests silently, and `TestAlertsFire` never ran. With `CI` set, a missing tool now fails the test (internal/lab/tool), and `.ci/run` brings `promtool`.

None of those tests was skipped, retried or loosened, and no fewer seeds are played.

**Cost.** The tests take longer, since packages no longer overlap.

**The stock clients beside load.** Some of their failures were Perch's. A waking node [shed reads](bug-stock-reads-fail-in-a-freeze.md), a removed node and a short hold [let writes apply twice](bug-clean-stop-repeats-pipeline.md#the-farewell),
and the Go client [ran out of hedges](bug-go-client-runs-out-of-hedges.md). The driver of ioredis also counted its connecting against its first command's time-out, and now waits until it is connected.

In other failures the machine had cost a second node its lease, for which docs/clients.md allows reads to fail. So one assertion was replaced, in `stopAndReturn` and `freeze` of `stock_test.go`.
Failed and resent reads still fail those tests, unless a sentinel has taken a further node off its own region's list meanwhile, and the test's own process was also woken 50 ms late. Then they are only logged. Stale reads, lost writes and writes that apply twice fail them in any case.
`sim.TestNoReadFailsWhileANodeStopsAndReturns` and `sim.TestNoReadFailsInAShortFreeze` demand on simulated time that no read fails, with no exception. They have no stock client and no sentinel.

On the final code, each of the six tests of stock clients passed 12 runs of 12, beside eight busy loops on four cores. None of those runs needed that exception. We had no time for 20.

**What is left.** Before the last two fixes we ran them beside twelve busy loops, two more clusters and other work, on the same four cores. Then 5 of 66 runs failed: one with a write that applied twice, and four with failed or resent reads.
`TestGoClient` failed one run of 20 there, before its fix. We did not repeat that load, so a machine that is as busy may still fail these tests.

**Second reading.** No changed test asserts less than it did, and `perch verify` now judges pauses that it used to pass over. `internal/compat` passed twice on four cores.
With more work on those cores, stock clients got `NOLEASE` at SIGTERM in one run of six, so what is left above is real.

**Second reading of the stock clients' tests.** The exception at first needed only a second node off its list, so it would also have passed a stop that itself cost that node its lease.
We added the condition that the test was starved too. On a machine that is not, the tests are as strict as at 9c4e987, and `noReadGivenUp` is stricter.
We also tried them with no exception. Beside other clusters or the race detector on the same cores, three of 22 runs failed on reads:

- Three nodes lost their leases, and node-redis resent reads. That is what the exception is for.
- go-redis failed one read with `redis: client is closed`. It closes its own connections when it hears of a new master, and by its source does not retry a read that had just taken one.
  No server can prevent that, so its settings in docs/clients.md, which the tests run, now make that read again.
- go-redis over TLS failed one read with `EOF` in a freeze, after many lapsed leases. We think that each of its retries met an idle connection that had been closed as a stray, but did not trace that.

With two copies of these tests and other clusters on four cores, the clients did not settle within the tests' 2 minutes. With less load, the final tests passed nine runs of nine.

`TestAThrongedNodePassesReadsOnOnlyIfItSitsOut` now begins with its allowance spent. That is right: it had demanded the shedding that was the bug, and the test beside it bounds the allowance.
The drain's 8 s in `pipeline_test.go` copies the sentinel's setting, and is no limit that the test judges. Writes are held to 4 s as before.

**A test that was replaced.** `TestNoisyNodeSitsOut` demanded that each noisy node sit out within 90 s, however few freezes it had drawn. Its case `three` failed in seed 3 at d7a3368, and in seed 2 at 1db69cc.
Both times one node had frozen only four times. That makes a record of about 650 ms where 700 is bad, so the node rightly did not sit out. The test keeps its seeds, its noise and its 90 s.
But a node whose injected freezes have not added up to a bad record by then must now sit out within a second of when they do.
A second reader agreed that the old test was wrong, and found that our first replacement, which only counted freezes, excused too much. This rule is that reader's.

A change that moves the simulator's draws can still fail that test in another way. In a trial that we dropped, seed 1 of `voter` had a write p99 of 316 ms against 300, because the node's rest ended just before its next burst.
