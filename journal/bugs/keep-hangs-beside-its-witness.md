# `perch recover --keep` hangs beside the reader that showed the loss

Status: fixed.

Found by the author of [the stop for that reader](rollback-of-the-voters-loses-a-readers-write.md).

**How it showed.** The lost slots had changed the members, and the reader that had them still ran. The voters did not come back from `--keep` until it was stopped.

**Cause.** A kept side restarts from its disks. The reader showed each voter its signature on the lost change, and a voter that is shown one stays out of a restart.

**Fix.** A voter ignores the signatures of a log whose loss the operator has accepted, unless that log serves (`Log.HasGivenUp`). A log that has the kept restart still counts, so a later rollback is noticed as before.

**Test.** `sim.TestR21TheLossOfAChangeOfMembersCanBeAcceptedWhileItsWitnessRuns`, with a mutant.
