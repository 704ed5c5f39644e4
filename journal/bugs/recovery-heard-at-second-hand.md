# A recovery failed each time that a voter heard of it from a third node

Status: fixed.

Found by seed 28302934 of `TestSeeds`.

**How it showed.** Two of three voters had good disks, and the third was empty. The good ones were 184 ms apart, but under 30 ms by way of a reader. `perch recover` began nine attempts, and the empty voter overruled each after a second. Nothing was lost, but service did not come back.

**Cause.** A node that enters an era forgets its peers' reports. The far voter heard of the era from the reader, so it did not know how much of the log the owner had, and its promise brought all that it held in memory.
That promise began before the owner's checkpoint, and did not count. Its size then put off its repeat until the attempt was over.

**Fix.** A node that hears the owner of a forced ballot promises only once it has the owner's report under that ballot.

**An attempt that failed.** At first it waited for a silent owner too. A tester found that a recovery then never ended if the owner heard a voter that could not hear it, since the owner waits for the promise of each disk that it hears.

**Tests.** `sim.TestR14ARecoveryThatAVoterHearsOfAtSecondHand` and `TestR14ARecoveryBesideAVoterThatCannotHearItsOwner`, each with a mutant, and `TestR14ARecoveryThatASeedHeardOfAtSecondHand`, which plays that seed.

**Cost.** Such a promise leaves up to one message's delay later.
