# An edge and go-redis both waited to send, and a write ran twice

Status: fixed.

Found by the developers, when they moved a test to [simulated time](../bubble.md).

**How it showed.** go-redis sent an `INCR` and 64 MB of `ECHO` to an edge with 16 MiB for buffers. It timed out while it was sending, and sent the pipeline again. That happened in every run on simulated time, and in none of three on real sockets.

**Cause.** With half of its memory in use, an edge stops reading and waits for its client to take replies. If the client is still sending, the edge soon gives up the rest of the pipeline. But it did so only while memory was short.
Once commands in flight had freed a little, the edge neither gave up nor read on.

**Fix.** A receiver that waits for its client is in a standoff whatever the memory.

**Test.** `server.TestGoRedisResendsNoPipelineThatIsTooLargeForAnEdge`.
