# A new pop at an edge passes those that wait elsewhere

Status: partly fixed. It is what [an earlier fix](new-pops-starve-a-blocked-waiter.md) left.

Found by the author of that fix, from its design.

**How it shows.** A client waits in `BLPOP jobs 0` at a node. Another pushes an element through an edge, pops at once, and gets it. Redis serves the first. Nothing is lost, but if that repeats, the first can starve.

**Cause.** An edge or a Go client looks only for waiters of its own login. Its first attempt is under `ONCE`, which a node runs without a look at its line.

**Fix.** Before its first attempt, an edge or a Go client asks its node whether anybody waits there. Older nodes take the question for a wait of 1 ms. It does not ask in a stop, or behind a blocked read.
The node cannot simply answer such an attempt with null: another copy of it may have taken an element.

**Test.** `server.TestNoNewPopTakesAnElementThatIsKeptForAnotherClient` failed before. `sim.TestR31WaitersAreServedInTurn` runs a node's line, and has six mutants.

**Cost.** Each blocking pop of an edge or a Go client takes one more round trip to its node, and up to 1 s if that is frozen.

**What is left.** Each node has its own line, so a pop passes those that wait at another node. `compat.TestANewPopGoesBehindAWaiterAtAnotherNode` is expected to fail.
One line for all would have to be in the log, with a lease for each waiter. We considered inferring it from the empty attempts that the log already has, and did not build that.
Those do not show who has left, so each client that had gone would hold up an element for 1 s.
