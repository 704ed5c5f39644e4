# A long pipeline outlasts its client's time-out, and runs again

Status: fixed, by [one deadline for a pipeline](../pipeline-deadline.md). `edge.TestGoRedisRepeatsNoPipeline` sends each copy to another edge. The rest of this page is about the design before it.

Found by a test of the edge on real processes, by someone who did not write it.

**How it showed.** With no fault and no setting, go-redis sent an edge one pipeline that took over 5 s: 20,000 scripts, 80,000 `ZADD`s, 600,000 `INCR`s, or an `INCR` and 70 scans. It ran up to four times, and sometimes with no error.

**Cause.** A long pipeline gets its time afresh with each reply. go-redis has one time-out for all the replies, and then sends everything again.

**Fix.** The edge cannot see a client's time-out, so to end such pipelines after 5 s would break every patient bulk load. It recognises the second copy instead. It keeps the first bytes of a pipeline that writes and has lasted 2.5 s. If that client hangs up before the end, a pipeline of the same user that begins alike is not run, and gets an `UNKNOWN` that is not retried: see `edge/resends.go`. Each of the four now runs once.

**A first version had two gaps,** which another test on real processes found. It forgot a pipeline whose replies were queued but not delivered. And it missed a hang-up that waited behind unsent commands. So a pipeline that is like one with unread input now waits until that has taken another reply, and 250 ms more.
It also missed go-redis 8, which sends no greeting, and took other calls of a long script for copies: see `TestACopyIsKnownWithoutAGreetingAndByMoreThanItsScript`.
A shorter pipeline with a large reply is known if it comes again byte for byte: see `TestAShortPipelineWithALargeReplyIsKnownWhenItIsSentAgain`.

**Tests.** `edge.TestAPipelineThatIsSentAgainAfterATimeOutDoesNotRun`, `TestAPipelineLikeOneWhoseClientIsPatientRuns`, `TestAPipelineWhoseRepliesAreUnsentIsNotForgotten` and `TestAPipelineWaitsToLearnWhetherItsLikeHasHungUp` have mutants. The simulator does not run this.

**Cost.** For 3 s after such a hang-up, another pipeline that begins with the same 512 bytes to 16 KiB, as far as both have arrived, gets that error too, and its connection ends. So does one whose like has unread input, and gets no reply for 1.5 s. A client that has every reply counts as timed out if it closes just 3 s or 5 s into a pipeline, unless that has waited for elements (`TestAPipelineThatWaitedForThreeSecondsHasNotTimedOut`).

**What is left.** A copy still runs if it goes to another edge, comes over 3 s later, or is under 512 bytes and has no reply of 512 KiB. So does one whose first copy was sent so slowly that the edge had answered all it had, and took the rest for a new pipeline, or whose replies a proxy had all taken within 2.5 s. What the first copy popped [is lost](pop-in-doubt-loses-its-element.md) either way.
`TestAPipelineThatIsSentAgainToAnotherEdgeDoesNotRun` is expected to fail.
