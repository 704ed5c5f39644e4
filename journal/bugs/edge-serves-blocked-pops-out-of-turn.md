# Through an edge, blocked pops were served out of turn

Status: fixed.

Found by a test of the edge by someone who did not write that code.

**How it showed.** Of two workers that blocked 0.5 s apart, the second got the element in 15 trials of 15.

**The cause.** Edges and the Go client wait in rounds of a second, and each round joined the back of the line.

**The fix.** A waiter has a random name, by which the node keeps its place between rounds and attempts (`blocking/named.go`). The name rides in the time-out of `AWAITKEYS`, because a new row of the command table would change what scripts see. A node of c38c3840 rejects that, and is asked in the plain form.

**The test.** `server.TestAnEdgeServesItsWaitersInTurn` and `blocking.TestANamedWaiterKeepsItsPlaceUntilItStaysAway`.

**What is left.** A waiter loses its place if it moves to another node, or is not heard from for a second.

**The cost.** One more message to the node when a pop that has waited ends.
