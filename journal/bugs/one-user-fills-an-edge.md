# One user takes all of an edge's connections

Status: open.

Found by a tester of security.

**How it shows.** A user who may only read held all 100 places of an edge, and another user was turned away.

**Cause.** `Edge.makeRoom` counts all users together. A node keeps places for the others.

**Test.** `cluster.TestOneUserLeavesOthersAPlaceAtAnEdge` is expected to fail.
