# An edge that was short of memory dropped large popped elements

Status: fixed.

Found by a test on real processes, by someone who did not write the code.

**How it showed.** With no fault, 24 workers each pipelined a `SET` and a `BLMPOP` of 5 MB, at an edge with `--buffers 64MiB`. Pops got `UNKNOWN`, and their elements were gone.

**Cause.** Parts of replies filled the memory, and waited for each other until the edge gave them up.

**Fix.** The reply to a write is never given up for want of memory. Four lines at a time may exceed the limit to finish one, and the others wait, with their deadlines stopped: see `lane.makeRoom`.

**Test.** `edge.TestRepliesToWritesAreNotDroppedForWantOfMemory` has a mutant.

**Cost.** Those four can take up to 128 MiB beyond `--buffers`, and finished replies stay until their clients read or are evicted. A reply that waited [could outlast its client's time-out](cramped-edge-makes-go-redis-repeat-writes.md).
