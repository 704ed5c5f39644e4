# PINGs between writes failed a pipeline at a node

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** At 150 ms from the leader, a pipeline had 30 `INCR`s with a `PING` after each. 22 of them got `TRYAGAIN`.

**The cause.** A command that the node answers itself had to have its turn before the writes behind it could start. Each cost them a round trip, while their time counted from arrival.

**The fix.** `request.isInert` names the commands on which no later write depends, and includes those that are rejected on arrival. The writes behind them start at once. This page is about the node: an edge has its own rule for what travels together.

**The test.** `server.TestWritesDoNotWaitForACommandThatChangesNothing` failed before. `TestFailures` used `PING` to hold writes back, and now uses `CLIENT SETNAME`.

**The cost.** None.
