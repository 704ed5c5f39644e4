# Three voters with one damaged disk did not restart by themselves

Status: fixed.

Found by a check of power cuts on real processes, by someone who did not write the rule.

**How it showed.** All three voters lost power, and one came back with a damaged disk. It set its data aside, and the cluster waited for `perch recover`. The manual said that a restart outvotes such a disk.

**Cause.** A restart needed one whole disk more than a majority, which is all of three. The promises do not need that margin: a restart hears every voter at one instant, and only a minority of disks may be bad.

**Fix.** A node that has data set aside, and whose disk is not yet whole again, says so in its reports. Beside such a voter, a majority of whole disks is enough (`paxos.DisksNeeded`). Every voter must still be heard.

**Tests.** `sim.TestR14ThreeVotersRestartBesideADamagedDisk`, in which the write is left on one disk, and `node.TestThreeVotersRestartThoughOneDiskIsDamaged`.
`sim.TestR14TwoDamagedDisksOfThreeWait` and `paxos.TestRollNeedsAMajorityOfDisksHoweverManyAreSetAside` hold the other side. There are two mutants.

**Cost.** If one disk of three is damaged and a second is an old copy, a write that only those two had is now lost without a question. That is beyond the promises, and the data that was set aside is kept.
Earlier releases pass over the new flag, so a cluster that is half upgraded may still wait.

**Not changed.** A voter that is simply empty still holds up a restart of three, and the manual now says so. Its disk may only be unmounted, and to wait can then save a write (`sim.TestR14EmptyAndOldDiskOfThreeWait`).
