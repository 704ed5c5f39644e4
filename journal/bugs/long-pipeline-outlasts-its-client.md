# A long pipeline outlasts its client's time-out

Status: open.

Found by a reading of the edge's deadlines, by someone who did not write them. It was seen on real processes with replies of 5 MB on slow links, and with scans against a fake node.

**How it shows.** go-redis sends an edge a pipeline with writes, which has 64 commands or 1 MiB, and takes over 5 s: it has scans, or its link is slow. The client times out and sends all of it again. The writes apply twice, and what its pops took is lost.

**Cause.** A long pipeline gets its time afresh with each reply, and go-redis has one time-out for all the replies.

**What was considered.** The edge could end such a pipeline at its library's default time-out, as it does [one that waits for memory](cramped-edge-makes-go-redis-repeat-writes.md). But it cannot see a client's real time-out. Every bulk load of over 5 s would then fail, whatever its settings. That was not built.

**Test.** `edge.TestALongPipelineIsAnsweredBeforeItsClientRepeatsIt` is expected to fail.
