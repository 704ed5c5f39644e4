# A clean stop of an edge applies part of a connection's first pipeline twice

Status: open. No fix has been tried.

This is what is left of [a bug](edge-stop-repeats-a-stalled-pipeline.md) that a test of the edge found, by someone who did not write it.

**How it shows.** A connection has written lately, but never pipelined. During a stop it sends one write, and the rest of that pipeline over 2.1 s later. The write runs and the connection ends, so the client may send it again.

**Cause.** The write looks like the lone write of a pool, which runs after that silence.

**What to try.** A node also refuses any client that says it is go-redis, in words that make it try elsewhere. The edge has no such words yet, so every pool of go-redis would see errors at every stop.

**Test.** `edge.TestAStopStartsNoWriteOfAFirstPipeline` is expected to fail.
