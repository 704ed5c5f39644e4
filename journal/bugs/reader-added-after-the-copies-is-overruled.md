# Voters on old disks overrule a reader that was added later

Status: fixed.

Found by a tester of [the fix for other readers](rollback-of-the-voters-loses-a-readers-write.md), on real processes.

**How it showed.** The voters' folders were copied, a reader was added, and a write was acknowledged. The voters then started on the copies. When the reader returned, it set its data aside, and all served the old value.

**Cause.** Only a member could stop the voters, so that no stray node can. Their old disks did not know this one.

**Fix.** Each voter signs every change of members, and the reader already showed it that signature. A voter that finds its own signature on a change which its log lacks now takes the sender for a witness (`Restarts.JudgeSigned`). The other conditions stay: the same era, the same voters on both sides, and no operator's word yet.
The voter has no note of such a restart, so it finds the place by comparing the two logs. To note every restart would have cost each cluster a file that is never empty.

**Cost.** A reader that was added to a running copy of the cluster, and is then brought to the true one, leaves the same disks as a rollback. It stops the voters until `perch recover --keep`. No message has changed.

**Tests.** `sim.TestR21AReaderThatWasAddedAfterTheCopiesStopsTheVoters` and `TestR21AForgedSignatureStopsNoVoterThatHasRestarted`, each with a mutant.
