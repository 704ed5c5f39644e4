# An idle cluster refuses most of one long pipeline

Status: fixed.

**How it shows.** One client pipelines 200,000 `SET`s of 100 bytes, and reads while it sends. With three nodes on four cores, 177,000 to 190,000 of them get `TRYAGAIN`. In parts of 2,000 they all succeed. On ten cores it did not show. The replies are truthful.

**Cause.** A connection may have 16,384 writes in flight. That queue alone passes the 100 ms that `replica/pressure.go` allows. One write is then refused, and the rest of the pipeline with it.

**The fix.** A write for which there is no room now waits, and its connection is not read meanwhile. See [waiting-for-room.md](../waiting-for-room.md).

**The tests** are `node.TestAnIdleClusterTakesAllOfOneLongPipeline` and `server.TestAPipelineStaysInItsSocketWhileWritesQueue`.
