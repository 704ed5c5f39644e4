# Testing compression, shared syncs and the drain, and reading the changed tests

Someone who wrote none of it tried the changes since db068d78 on real processes. The machine's load was one to five times its cores, so times are rough.

## Found, and mended

Nobody else has read these two fixes.

**A node that went back to a24aee12 could never fetch a snapshot.** A peer remembered for good that the node took requests, and sent it a tunnel's segment every 500 ms.
At each, the earlier release ended its session of datagrams, and with it the transfer. An emptied node was not back after 20 and 60 s, in two runs of two.
One that had never run the new build was back in 5.7 s, with a smaller store. Each lane's verdict now says whether the peer takes requests, and the node is back in 7.3 s.
The test is `transport.TestATunnelEndsIfItsPeerComesBackWithoutTheLink`. By the code, a segment that is already queued can still break one connection.

**An edge that stopped lost most of a slow reader's pops.** They [are put back](../bugs/evicted-reader-loses-its-pops.md) now, but that went 64 at a time, and a stop waited 6 s for it.
Of 20,000 pipelined pops, 8,166 were lost. With round trips of 200 ms it was 3,424 of 4,000, in `cluster.TestAnEdgeThatStopsPutsBackALongPipelineOfPops`.
An edge now waits for as long as pushes keep ending, and 1,024 go at a time. Only 64 may be in doubt, since their replies must be fetched.

| pops in the pipeline | the stop, with no limit on pushes | with 1,024 | lost |
|---|---|---|---|
| 20,000 | 29 s | 13 s | 0 |
| 60,000 | 40 s | 25 s | 0 |

The machine was busier in the first column. A supervisor that kills the edge sooner still loses the rest. The elements of several pops return in any order, mostly reversed; the manual now says so.

## Found, and left

**A burst of large values takes longer,** since they take turns. On kestrel, nine values of 1 MB at one node took 1.6 and 2.3 s, against 0.8 s at db068d78. Of thirty, 3 and 6 failed, against 14 and 23. That is one run, at two nodes.

## Tried, with nothing found

- **Compression.** Three voters were formed by a24aee12, and changed release eleven times, in both directions, under pipelines of 10 to 40,000 bytes a value. Then came `perch upgrade`, a pause, an empty disk,
  a damaged table, a backup, a kill of all and a restore. All 192,584 acknowledged values were right at each node. Disks and backups never have the compressed form.
- **Shared syncs.** Only by the code: the wait follows the sync and its report, so it delays the next one and no more.
- **Slow readers' pops,** in seven more shapes, at an eviction or a stop. None was lost or came twice.
- **Lifetimes.** Through a paused leader, a slow region, jitter and their healing, no TTL began after its reply. `SET … PX` and scripts took as long as a plain `SET`.
- **Records under faults,** with a clock bound of 2 ms:

| run | commands | verdict |
|---|---|---|
| mixed with a24aee12, one forced recovery | 1,192,951 | No wrong answer. Five connections to edges failed `edge-open`: see below. |
| large values, 1% loss, all kinds of fault | 854,245 | It passes [the present judge](outside-check-20.md). The judge for a24aee12, which knows neither closed time nor put-backs, fails the same record. |
| faults of processes and applications | 1,289,319 | It passes. One `SCAN` at an edge was refused after 3.1 s. |

In the mixed run, two blocking pops waited for 12 s while no majority ran, as the manual allows. Edges of both releases closed three connections after the recovery.
One had been refused for 8 s, at last with "the edge is stopping", which it was not. By the code, that follows a write in doubt at nodes that lack `FORFEIT`. We did not confirm it.

## The demonstrations of earlier bugs

Thirty are about stops, pipelines, watches, pops and expiry, and 29 were quiet. `stop-and-cut-repeat-a-write-before-a-scan` did not reach its trigger, here or at db068d78. Its `INCR` runs once.

Thirteen are about takeovers, narrow links, loss and large values. They ran beside db068d78, and ten were quiet on both.

| script | now | db068d78 |
|---|---|---|
| `two-cut-links-slow-a-takeover`, [a known issue](../bugs/detour-through-the-paused-leader.md) | It showed in 1 run of 3: 0.98 to 1.11 s. | in none: 0.99 to 1.07 s |
| `woken-leader-stalls-writes-again` | No verdict, for its own check of the machine. Then it was quiet. | quiet |
| `brief-loss-throttles-the-next-leader` | no verdict, likewise | no verdict |

`narrow-standby-stalls-a-takeover` was quiet, but its slower trial took 1.99 s, and 1.56 s at db068d78.

## The changed tests

We read each changed line of the tests and the simulator, and each mutant's removed lines.

| change | verdict |
|---|---|
| `TestPoorUDPIsLeftForTCPUntilItIsMended` had a policer's burst cut to a third, in a0496880. | **It was eased.** The old case fails at one round trip: 10.4 s on TCP, where 12 are asked. The log is only 155 ms behind, of 400. That case is back, with the limit on the lag. |
| `clockRecord` excuses reads of unstamped keys under timed grants. | **It is wider than the manual.** It sees a missed acknowledged write only if that is a plain `SET`, and the read shows an earlier value. A missed `DEL` or `MSET`, or a null, is excused while a clock is beyond its bound. `lookout` checks the same promise at each release, for any command, so we left it. |
| The same looks back 750 ms, and not 500. | That is the documented time of coasting. The excuse itself is still at most 500 ms. |
| A closing is noted before the applier sleeps. | It is right: readers see it from then on. |
| `TestStarvedNodesKeepTheirLeases` takes the worst of 41 instants. | It asks more of a fix, and includes the old instant. |
| A simulated edge leaves nodes that are down, once the faults have ended. | That eases only the last check of progress, and does what the Go client does. |
| `TestTailLongerThanOnePromise` has six origins, and not two. | It is as strict about its tail. It no longer holds the time of a burst: see above. |
| The server's tests run on simulated time, and the edge's use `drain`. | Their limits and assertions are the same. `TestAStopStartsNoWriteOfAFirstPipeline` now checks the reply itself. |
| `health.Famine` and its mutant are gone. | Its test is unchanged, and passes. |
| `TestALightLogKeepsToSmallPackets` has a third of the rate. | The old rate takes large packets on purpose, and has its own test. |
| `TestPacer` expects shared syncs from a busy loop. | That is the change itself. |
| `TestTheEndOfABacklogIsToldOnce` and `TestAForwardedReadWaitsForItsKeys` are gone. | They went with their mechanisms. The first one's outcome is still tested, and without its hint. |

**Not tried.** A power cut under a heavy log, at a distance at which syncs are shared. Compression with TLS, or scheduled backups of a mixed cluster. Many stops of edges in one record: there were two at the present level.
The demonstrations' controls, and the other demonstrations.
