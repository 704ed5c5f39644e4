# An old side that can check no signature may serve on after it meets the cluster

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by the developers while they built that rule, and by a test of it by someone who did not write it.

**How it shows.** An old side has lost every folder that signed in the cluster. It has also removed every node that it meets, or runs c49dba51 or earlier. It goes on answering from old data.

**Cause.** In the first case it hears only what a removed key could forge. In the second it lacks the rule.

**Test.** `sim.TestAnOldSideThatHasRemovedTheClusterTakesNothingFromIt` holds the bound.
