# An edge cut a pipeline far below its limit, if that waited for 1 s

Status: fixed.

Found by a test of the edge by someone who did not write it.

**How it showed.** A client sent 8 MB of commands before it read. Among them was a `BLPOP` of 1.5 s, or two voters paused for as long. With 1 MB of replies due, it got "the pipeline is too large", and the connection ended.

**Cause.** The [rule for large pipelines](large-pipeline-deadlocks-and-repeats-its-writes.md) looked only at the socket. It took a wait for the nodes, which ends by itself, for a deadlock.

**Fix.** Since c1896270, `conn.mustOverflow` also asks whether the edge has run out of room for replies.

**Test.** `server.TestAnEdgeGivesUpNoPipelineThatWaitsForItsNode`, with a mutant.

**Cost.** go-redis still gets the error once it has been unable to send a pipeline with writes for 3.5 s, whatever the edge waits for. It would otherwise time out, and send them again.
