# An idle cluster refuses most of one long pipeline

Status: open.

**How it shows.** One client pipelines 200,000 `SET`s of 100 bytes, and reads while it sends. With three nodes on four cores, 177,000 to 190,000 of them get `TRYAGAIN`. In parts of 2,000 they all succeed. On ten cores it did not show. The replies are truthful.

**Cause.** A connection may have 16,384 writes in flight. That queue alone passes the 100 ms that `replica/pressure.go` allows. One write is then refused, and the rest of the pipeline with it.

**No fix was tried.** The node should stop reading from the connection until there is room. That belongs with putting a batch of writes in each slot, which replaces the present admission.

**What to do.** Send a few thousand writes at a time, or use `perch import`.

**The test** is `node.TestAnIdleClusterTakesAllOfOneLongPipeline`, which is expected to fail on few cores.
