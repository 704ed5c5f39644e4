# Tests failed by chance

Status: fixed, for a machine with up to [twice as much work as cores](#twice-as-much-work-as-cores).

Found by the review that listed the bugs of 580e070.

At 580e070, `.ci/run` and the README's test command each failed on their one run from a fresh clone. No failure showed a wrong answer.

| how it showed | cause | fix |
|---|---|---|
| `TestLargeReadsAreRefusedOnlyWhenTheirQueueKeepsGrowing` raced, in 7 of 113 runs beside load. | The test filled its fake socket while the connection's timer read it. | The fake socket has a lock. |
| `TestSpreadsLoadOverItsOwnRegion` counted 65 commands for 64. | It counted the `INFO` that the client sends by itself after 50 ms. | It counts the `MGET`s, against the same numbers. |
| `TestBackupUnderLoadRestoresTheLogAtItsPosition` was told "garbled" for "damaged". | This was Perch's fault. A node stages each chunk before it reaches the file's checksum, and reported a malformed chunk as a broken snapshot. | It says that the backup is damaged. `TestEveryFlippedBitInABackupIsReportedAsDamage` fails without that. |
| The same test found an admin port closed. | It did not wait for the nodes to start. | It waits. |
| `go test ./...` passed Go's limit of 10 minutes on four cores. | The simulator needs longer. | The README's command has a `-timeout` that holds on two cores. |
| Four tests of `internal/lab/compat` failed when starved. | They ran beside the simulator, which takes every core. Stock clients then time out, and nodes shed load. | The README's command and `.ci/run` run one package at a time. A failure now prints the nodes' logs. |
| The race detector fired in `internal/lab/verify`, in one of 20 runs beside load. | A fault that replaces a member wrote its description in the background, while the run read it. | It leaves the description alone. |
| `TestStockKindsDoNotBlameLostOrLateReplies` saw no failed read, in one of 20 runs under the race detector. | The load starts before the timing does, and the test's one late reply fell in between. | Every 40th `MGET` is late, from the same one on. The assertions are unchanged. |
| The race detector fired in two tests of `internal/api/server`. | Their harness changed the rule for ticks while connections ran, and connections had begun to read that rule. | The harness sets it before the node starts. |
| Two tests of unreadable files failed under the race detector. | Pebble's files may change the buffer that they are given, and do so there. The store then counted failures in that buffer. | The store writes a copy. |
| `TestACrashAtAnyPointOfGatheringLosesNothing` hung in CI, once. Only the end of the output was kept, so it was found by counting the tests that had not passed. Our first guess, from goroutine numbers, was two tests off. | Pebble's disk in memory takes a read lock twice in `Link`, which an ingestion calls. A crash that is recorded between the two deadlocks. No node uses that disk. | Links wait for the recording, as two other operations did. `TestACrashCanBeRecordedDuringAnyOperation` hangs without that. CI's last lines now name the tests that did not end. |
| The mutant `R31/an_edge_asks_for_the_line` survived in 3 of 9 runs on a busy machine. | It turned an edge's question into an onlooker, and the test could count that as the waiter that it was waiting for. | It now makes the node answer that nobody waits. The test is unchanged. |

A missing tool used to skip its tests silently, and `TestAlertsFire` never ran. With `CI` set, a missing tool now fails the test (internal/lab/tool), and `.ci/run` brings `promtool`.

None of those tests was skipped, retried or loosened, and no fewer seeds are played.

**Cost.** The tests take longer, since packages no longer overlap.

**The stock clients beside load.** Some of their failures were Perch's. A waking node [shed reads](stock-reads-fail-in-a-freeze.md), a removed node and a short hold [let writes apply twice](clean-stop-repeats-pipeline.md#the-farewell),
and the Go client [ran out of hedges](go-client-runs-out-of-hedges.md). The driver of ioredis also counted its connecting against its first command's time-out, and now waits until it is connected.

In other failures the machine had cost a second node its lease, for which docs/clients.md allows reads to fail. So one assertion was replaced, in `stopAndReturn` and `freeze` of `stock_test.go`.
Refused and resent reads still fail those tests, unless a sentinel has taken a further node off its own region's list meanwhile, and the test's own process was also woken 50 ms late. Then they are only logged. Reads that fail in another way, stale reads, lost writes and writes that apply twice fail them in any case.
`sim.TestNoReadFailsWhileANodeStopsAndReturns` and `sim.TestNoReadFailsInAShortFreeze` demand on simulated time that no read fails, with no exception. They have no stock client and no sentinel. At first they had only five voters and froze no leader. They now freeze the leader too, and also run with three voters.

## Twenty runs beside load

At 5f1066c we ran each of the 27 packages that use real time 20 times plainly, and 20 times under the race detector with `-short`, as CI does. That leaves out the longest tests, those of stock clients and blackbox's real processes among them.
Ten ran at once, each in its own network, on 28 cores that other work shared. The median load average was 275. Of the 1,080 runs, 11 failed. None showed a wrong answer from a node.

| package | failed, plain | failed, race | cause | fix |
|---|---|---|---|---|
| `internal/node` | 3 | 1 | A node found its port in use. The test had listened there, and a child process that was just starting still had a copy of the socket. | `devcluster.CheckPort` shuts the socket down. `TestAPortIsFreeAfterItsCheckWhileProcessesStart` failed 10 times of 10 without that. `TestServeRefusesMistakes` leaves its squatter's port. |
| `internal/lab/verify` | 0 | 1 | `TestDiskFaultsLeaveADifferentDisk` wrote to a folder while a fault emptied it. | It writes first. |
| | | 1 | A starved run of 1 s sent nothing that met its planted bug. | The load goes on until the bug has struck. Trying that showed [a hole in `perch verify`](verify-passes-a-short-log.md). |
| `blackbox` | 2 | 0 | The judge took a null `EXEC` for a lost watch. Both came at once, from a node that was cut off and about to be killed. So, we infer, it was a refusal, and the reply that would have said so died with the node. | A null also passes if the write behind it lost its reply and is not in the log. If that write ran, the check still fails. Each case has a test. |
| `internal/lab/compat` | 3 | 0 | The documented settings of three clients had [faults](stock-readers-after-lapses.md). | They are mended. |
| the other 22 | 0 | 0 | | |

With those fixes, at db2fd41, we repeated the series for `blackbox` (plainly) and for `compat`, `devcluster`, `node`, `sentinel`, `server`, `transport` and `verify` (both ways). The median load average was 250.
One run of 300 failed: under the race detector, `TestLongFaultsFindALateCopy` sent too little during its pause to meet its planted bug. That pause now lasts until it has. `internal/lab/verify` then passed 20 runs each way, on four of those cores.

The exception for starved machines applied in 35 of the first series' 79 stops and freezes. In five runs that passed, it hid the faults of go-redis and node-redis, so it now covers only refusals and resent reads.
The second series still had the wider exception, but needed it just once, for 54 resent reads.

Three mutants failed on a busy machine before they had run. Each first plays the 1,000 seeds of `TestSeeds` unbroken, on one core, under a guard against hangs of 5 minutes. Those seeds now take about 250 s on an idle core.
That guard judges nothing about Perch, and is 30 minutes for the two searches of seeds.

**What is left.** The tests of stock clients still fail if the machine starves the nodes and spares the test's own process, or keeps the clients from settling for 2 minutes. `TestAStarvedNodeFailsNoTestOfStockClients` shows the first, and is expected to fail.
At a load average of 100, with a takeover every few seconds, `TestStockClientsWithThreeNodesTLSAndPasswords` failed once: rueidis went on dialling its stopped master for 2 minutes, although the sentinels had named another. [A run of events](run-of-events-deadlocks-rueidis.md) has that effect, and is mended.
A few tests also skip in CI if the kernel denies them a mount, a network namespace, a tun device, a socket filter or seccomp. None did here.

## Earlier readings

**Second reading.** No changed test asserts less than it did, and `perch verify` now judges pauses that it used to pass over. `internal/lab/compat` passed twice on four cores.
With more work on those cores, stock clients got `NOLEASE` at SIGTERM in one run of six, so what is left above is real.

**Second reading of the stock clients' tests.** The exception at first needed only a second node off its list, so it would also have passed a stop that itself cost that node its lease.
We added the condition that the test was starved too. On a machine that is not, the tests are as strict as at 9c4e987, and `noReadGivenUp` is stricter.
We also tried them with no exception. Beside other clusters or the race detector on the same cores, three of 22 runs failed on reads:

- Three nodes lost their leases, and node-redis resent reads. That is what the exception is for.
- go-redis failed one read with `redis: client is closed`. It closes its own connections when it hears of a new master, and by its source does not retry a read that had just taken one.
  No server can prevent that, so its settings in docs/clients.md, which the tests run, now make that read again.
- go-redis over TLS failed one read with `EOF` in a freeze, after many lapsed leases. That has since been [traced and mended](stock-readers-after-lapses.md).

With two copies of these tests and other clusters on four cores, the clients did not settle within the tests' 2 minutes. With less load, the final tests passed nine runs of nine.

`TestAThrongedNodePassesReadsOnOnlyIfItSitsOut` now begins with its allowance spent. That is right: it had demanded the shedding that was the bug, and the test beside it bounds the allowance.
The drain's 8 s in `pipeline_test.go` copies the sentinel's setting, and is no limit that the test judges. Writes are held to 4 s as before.

**A test that was replaced.** `TestNoisyNodeSitsOut` demanded that each noisy node sit out within 90 s, however few freezes it had drawn. Its case `three` failed in seed 3 at d7a3368, and in seed 2 at 1db69cc.
Both times one node had frozen only four times. That makes a record of about 650 ms where 700 is bad, so the node rightly did not sit out. The test keeps its seeds, its noise and its 90 s.
But a node whose injected freezes have not added up to a bad record by then must now sit out within a second of when they do.
A second reader agreed that the old test was wrong, and found that our first replacement, which only counted freezes, excused too much. This rule is that reader's.

A change that moves the simulator's draws can still fail that test in another way. In a trial that we dropped, seed 1 of `voter` had a write p99 of 316 ms against 300, because the node's rest ended just before its next burst.

**Seen again.** At 6da85fc, four tests of stock clients failed in one run, beside other clusters and a load average of 290 on 32 cores. Nodes lost their leases with no fault, and clients did not settle in time. No test was changed for that.

## A starved node

The stock clients' tests excuse refused reads only if their own process has stood still. We tried also excusing them when another node answered a `PING` 50 ms late.
A second reader pointed out that this excuses a stall that Perch itself causes, so it was taken out, and `TestAStarvedNodeFailsNoTestOfStockClients` is still expected to fail.
It keeps a second node stopped until a read has failed, and takes no stall of its own process for an excuse, so it fails every time.
Also taken out was an excuse for a write that applied twice after a client's own process had stalled. [The CI](../ci.md) gives these tests cores of their own.

## Eight copies at once
`TestAnOldDiskThatWentOnAloneStopsForGood` failed CI at 18a8f9c: it ran a command before a node that it had started was listening. The harness now waits for every node that it starts.
We then ran eight copies of the short tests side by side, on four cores each. Two failed.

| test | cause | fix |
|---|---|---|
| `TestAnEdgeCarriesAConnectionToAnotherNode` got "invalid cursor". | Perch's, by our reading. An edge took a `SCAN` away from the only node that knew its cursor, as soon as that seemed silent. | It waits 1 s, as for a `WATCH`. `TestAScanWaitsForTheNodeOfItsCursor` fails without that. The first test is unchanged. |
| `TestAQueuedWatchIsDroppedIfItsClientHangsUpInAHold` found no connection. | It looked the connection up after hanging up, and the hold had rightly dropped it. | It looks first. |

Six more copies, of the code from before those fixes, shared their cores with a compiler. The scan failed in four of them, and two more tests failed.

| test | cause | fix |
|---|---|---|
| `TestAnEdgeCarriesEveryCommand` got two replies to `GETSET`. | It compares two clusters, and the command before had given the key a lifetime of 1 ms. | Its lifetimes are long. |
| `TestLibrariesThatNeedNotifications` hung, twice. | rueidislock gives a write 20 ms, and then waits for an invalidation. With regions 40 ms apart it did not finish in 35 s, and with the fix it did. | The test sets `TryNextAfter`, and the manual says to. So that lock does **not** work across regions with its defaults. |

## A disk that was not filled
`sim.TestAFullDiskRefusesOnlyTheUserWhoFillsIt` once failed with "the script filled no disk". It played one seed. At 6106633, 23 of the first 40 seeds fail in that way, and none in another.
Nodes slow the flood from half of the backlog's limit on, and the writes that are already on their way take it to between 90 and 107% of the limit, in 16 seeds. So any change that moved the simulator's draws tossed a coin.

The test keeps its load, its limits and its first seed. It now plays further seeds until one has filled a disk, and fails if none of 24 does. Each must meet every limit.

## A refused lock waited for ever
`TestLibrariesThatNeedNotifications/rueidis_and_valkey-go` hung a third time, at c38c3840, while its nodes changed leader eight times in 35 s.
About 250 runs of the test's program under random pauses of nodes and the edge did not hang. One case does: pause two of three nodes, start one locker, and resume them.
rueidislock takes `TRYAGAIN` to mean that the lock is held, and waits for an invalidation of its keys. Nobody writes them, so it waits on after the cluster is well.
This cause fits the failed run, but was not traced in it.

Nodes and edges now invalidate the keys of a tracked command 250 ms after a refusal or an unknown outcome (`notify/refused.go`). The pause keeps the client from spinning.
`TestATrackedCommandThatFailsHasItsKeysInvalidated` shows it, in `server` and in `edge`. A `TAGGED` command that an overloaded node refuses on arrival gets no invalidation.

## A blocked read at a starved edge
`edge.TestAStopEndsTheWaitsInAPipeline` failed once, at a load of about 100 on 32 cores: its blocked `XREAD` got `NOLEASE` after 2.82 s. It then passed 100 runs, and forced pauses did not bring that back.
A blocked read got new time only from its first move, or from a probe that was answered while its node was not suspect. On simulated time, starvation failed it in three ways:

- Its node was late with a `PING` at every probe. An answered probe now counts, unless the node has no lease.
- Its line left one slow node after another before any probe was due. After a move it now stays for 64 ms, then 256, then 1 s, until a probe is answered.
- The edge itself did not run, and so sent no probe. That time no longer counts.

`relay.TestABlockedReadOutlastsNodesThatAreOnlySlow` and `TestABlockedReadOutlastsAPauseOfItsHost` failed before. We do not know which way the real failure took.

## A compiler beside the clusters
`TestLibrariesThatNeedNotifications/rueidis_and_valkey-go` was again killed at 120 s in the `readme` lane, at 0fd26006. This time the log shows that what was killed was `go build`, with a cold cache, on four full cores. That is probably the earlier failure's cause too.
`TestLibrariesThatNeedScripts` failed likewise, and `TestGoClient` beside them, among many takeovers. That last failure is not traced. `.ci/install` now compiles those libraries before any test starts.

In that run `TestNoCommandCausesAPanicOrAMalformedReply` refused [the `0` of a settled token](reused-token-shifts-later-replies.md), which `blackbox` relies on. It now accepts that one reply and, on a second reader's advice, only under a token that may have been used.

## An operator who gave up
Seed 53 of `TestSeedsWithSessions` made no progress. A removed reader stopped just as `perch recover` sealed it, which cost the command 7 s of time-outs. The simulated operator interrupted it after 10 s, and never ran it again, as every status advised.
In the final audit, the operator now lets that one command run. The audit's limit of 30 s is unchanged.
A second reader accepted that, and noted that it loses an accidental bound of 10 s on the command.

## Caches that miss in one trial of fifty
`TestR25TheLeaderStopsWhileEveryKeyIsLent/paused/kestrel` failed 13 of 600 trials, and `TestStopTimesAllowForADetourAtOnce` 7 of 30, though none of CI's.
Both were Perch's faults: [notices ended caching](notices-end-caching.md), and [a spare grant held reads](spare-grant-holds-reads.md).

## The README's tests starve their own clusters
`TestGoClient` failed again in the `readme` lane, at 98cf6882, and passed in the other two. For two minutes, a few commands of each 256 went to another region, among 46 ballots. The lane's four cores were 93% busy.
It now has eight for the same parallelism, as other jobs with clusters have. We did not trace those commands.

`TestGoClient` now runs [on simulated time](../bubble.md), as do the tests of the edge and of the Go client, and the fault tests that need no stock program.

## Twice as much work as cores
The edge's tests and `TestGoClient` now run on simulated time, and [the CI](../ci.md#twelve-minutes) runs each test of real processes once.

We then ran 31 packages that use real time in full, on four cores beside four busy loops. Two packages ran at once, with four tests each. None failed for want of a core.
`TestExamples` did fail, and rightly: it expected an entry that a change to expiry had just moved.

A whole run of the CI at six times as much work then crashed in `TestLargeReadsAreRefusedOnlyWhenTheirQueueKeepsGrowing`. A write to its fake socket had lasted 50 ms, so the connection began to spool, and that socket cannot be read.
Pausing the test's process brought that back within 60 runs. It now runs in a bubble, with the same demands, and passed 60. The short tests of 20 packages that use real time each passed twice under such pauses, of 30 to 200 ms about twice a second.

That left `TestAStarvedNodeFailsNoTestOfStockClients`, which starves a node on purpose. The stock clients' tests excused refused reads only if a second node had left its list **and** their own process had stood still.
The second condition kept them from excusing a lapse that Perch itself had caused. `cluster.TestAStopOrAFreezeCostsNoOtherNodeItsLease` now demands just that of real nodes and sentinels on simulated time, with no exception:
a stop or a freeze of 3 s, of the leader or of another voter, with and without readers beside it. So the condition is gone, and the starved node's test is an ordinary one.
If no other node leaves its list, the stock tests are as strict as before. Stale reads, lost writes and writes that apply twice fail them in any case.

That test then failed in its second run, with 17 of go-redis's `connection pool timeout`. It stops a second node until a read fails, and a read that was sent to that node can only time out. No server could prevent that. Eight of 15 further runs went that way.
So the same exception now covers a Go client's time-outs as well as refusals. It still needs a second node off its list, and the test on simulated time allows no time-out either. Other failures, such as those that [an earlier and wider exception hid](#twenty-runs-beside-load), still count. A second reader accepted that.

**What that gives up.** Work takes no time in a bubble. If a stop ever costs another node its lease by keeping its processors busy, these tests will log that and pass.
And a machine that keeps clients from settling for 2 minutes still fails them, as it fails any test with a guard against hangs.

## Counts of the whole process
`TestCostOfLocalReads` failed once under the race detector, on an oversubscribed machine, and its output was not kept. Thousands of runs on crowded cores, some with pauses, did not bring that back.
By reading, both of its counts can include other goroutines: the connection that set the key reads the same clock, and allocations are counted for the whole process, in which earlier tests may have left something running.
It now waits in a bubble until that connection is idle, and takes the least of up to 5 of its old counts of allocations. A second reader found counts of single runs weaker.

`TestAnIdleClusterTakesAllOfOneLongPipeline` failed on that machine too. It passed 3 runs on two cores beside three busy loops. It is unchanged, since refusals under starvation are Perch's own fault.

## Two more tests that pass by their seed
A reader's new note of its chosen slot took a sync of its own each second. That moved the simulator's draws, and failed the one seed of `TestTheLinkFromTheNearestVoterIsReadyForTheLog` and of `TestR32BystandersNoticeNoLeadersFault/kestrel/10/leader-frozen` (writes resumed after 1,031 ms).
Under load the note now goes with a save of slots, which costs no sync, and both pass. That hides nothing new, but mends nothing either: before the note, they failed on 2 and 1 of eight other seeds. The second looked like a breach of promise 5.

It was the test's fault. Each of its 15 nodes writes at random, 7 times a second, and *resume* runs until a node's first later write is answered. On a seed that failed with 1,013 ms, that node began no write for 790 ms, and then had its answer in 223.
Now every node also begins a write just after the blow, and no later write may stall for a second either, which the old test did not ask. Over 40 seeds, resume was 558 to 1,097 ms before, and is 561 to 579.

The first was [a link kept ready for too little](a-ready-link-had-no-room-for-the-backlog.md).
