# Both sides of a fork served, although each had noticed it

Status: fixed.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it showed.** One voter of three gets the disk and cluster file of the day when it voted alone. Behind a cut, it adds a new voter and is removed.
20 s after the cut healed, both sides had logged the fork. Yet they read different values and acknowledged writes, in 3 runs of 3. That breaks promises 2 and 3.

**Cause.** Only the folder that made a signature can check it, and that folder had left the old side. Both sides had changed their members, so nothing else stopped either.

**Fix.** [One rule for two sides](../two-sides.md). A node that serves for 4 s in view of another log that serves compares the two sides' claims. The weaker side stops, and with equal claims both do, until `perch recover --keep` chooses.

**Cost.** In this history the true cluster now stops too. That page says why it must, and what stays.

**Tests.** `sim.TestR21AtMostOneSideServesAfterTheOldDiskWasReplaced`. `sim.TestAgedSideSeeds` also empties the forgetful voters.
