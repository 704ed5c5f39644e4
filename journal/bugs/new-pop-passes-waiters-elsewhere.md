# A new pop at an edge passes those that wait elsewhere

Status: open. It is what [an earlier fix](new-pops-starve-a-blocked-waiter.md) left.

Found by the author of that fix, from its design.

**How it shows.** A client waits in `BLPOP jobs 0` at a node. Another pushes an element through an edge, pops at once, and gets it. Redis serves the first. Nothing is lost, but if that repeats, the first can starve.

**Cause.** An edge or a Go client looks only for waiters of its own login. Its first attempt is under `ONCE`, which a node runs without a look at its line.

**What to try.** A node could answer such an attempt with null while others wait. The attempt at the time-out must still run, or its null might contradict a read.

**Test.** `server.TestAnEdgesNewPopGoesBehindANodesWaiter` is expected to fail. It plays the edge's part itself, so a fix in the edge needs another test.
