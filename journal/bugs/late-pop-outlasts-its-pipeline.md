# A pop that starts late outlasts its client's time-out

Status: open.

Found by a reading of [an earlier fix](pop-in-doubt-repeats-its-pipeline.md), by someone who did not write it. It was reproduced with an edge and a fake node, and not on real processes.

**How it shows.** go-redis pipelines a write and blocking pops, which wait for elements for over 4 s. An attempt then meets an outage, or just has too little time. The client gives up at 5 s and sends the whole pipeline again. The write applies twice, and popped elements are lost.

**Cause.** `limitAttempt` gives no deadline to an attempt that has under 750 ms left.

**What was considered.** Neither was built. A shorter deadline would lose elements with no fault, as [even 750 ms did in a takeover](one-leader-pause-loses-a-pipelined-pop.md). It would be right to answer `TRYAGAIN` in place of such an attempt, but that also refuses workers whose time-out is longer.

**Test.** `edge.TestAPipelineWhosePopStartsLateIsAnsweredInTime` is expected to fail.
