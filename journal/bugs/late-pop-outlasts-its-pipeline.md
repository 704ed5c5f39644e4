# A pop or write that started late outlasted its client's time-out

Status: fixed. [One deadline](../pipeline-deadline.md) has since replaced the times and most of the tests below.

Found by a reading of [an earlier fix](pop-in-doubt-repeats-its-pipeline.md), and for plain writes by a test of the edge on real processes, each by someone who did not write it.

**How it showed.** go-redis pipelined an `INCR` and a `BLPOP` whose job came after 4 s, as the leader paused. It gave up at 5 s and sent both again: 10 of 14 counters were 2, and as many jobs were lost. An `INCR` behind a `BLPOP` or `XREAD` of 2.7 s also ran twice, if a majority then froze for 2.6 s.

**Cause.** An attempt with under 750 ms left had no deadline. The commands behind a blocking one got 2.75 s afresh.

**Fix.** A pop [makes no attempt so late](one-leader-pause-loses-a-pipelined-pop.md). The commands behind a blocking one end 250 ms before the client's time-out, unless the pipeline is long or blocks again: see `relay.Hurry`. At an edge, this replaces the rule that [counted the pops' own time](pipelined-blocking-pops-lose-elements.md). Nodes keep that.

**A first version lost jobs.** It sent any write behind a wait, with as little as 125 ms left. In a test on real processes, workers with a time-out of 60 s sent `BLPOP q 30; LPOP q 4`, and 24 of 100 jobs were gone. Now a plain pop, `GETDEL`, `GETSET`, `SET … GET`, script or transaction is not sent with under 1.5 s left.
A blocking pop that had queued behind an `XREAD` or scans was lost in the same way. It now waits for those at the edge, and is judged when it is sent: see `relay.TestAPopThatQueuesBehindScansIsNotStartedLate`.
A record under faults then showed writes that ran behind a pop in doubt, after their client had timed out and resent them. Those are now dropped with their client, or refused around its time-out: see `TestNoWriteRunsBehindAPopInDoubtWhoseClientHasTimedOut`.

**Tests.** `edge.TestAPipelineWhosePopStartsLateIsAnsweredInTime`, `TestAWriteBehindAWaitEndsBeforeItsClientsTimeOut` and `TestAPlainPopBehindAWaitIsNotSentWithTooLittleTime` have mutants. The simulator does not run this.

**Cost.** Those commands get `TRYAGAIN` if a wait ends in the 1.75 s before the library's default time-out. In its last half second, any other write may get `UNKNOWN`. Both happen with no fault, and even if the client has a longer time-out.
