# A rollback during `perch upgrade` stops all nodes

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found in the simulator when [rolling upgrades](../rolling-upgrades.md) were built. It showed on real processes in four of five runs with c49dba51.

**How it shows.** All nodes go back to the old release while `perch upgrade` is in flight, or after it was interrupted. They stop, and say to run the newer release. That started with all of the data each time.

**Cause.** Their logs hold the raise of the level. It may have been chosen, and writes of the new level may follow it, which the old release would run wrongly.

**Test.** `sim.TestNodesThatGoBackDuringARaiseStopAndLoseNothing` holds the bound.

**Why it stays.** It is the old release that stops, so no change to this one can mend it. And some one write must close the way back. A command that is interrupted just then cannot know whether it has.
