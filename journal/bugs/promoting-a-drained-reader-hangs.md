# Promoting a drained reader waited for ever

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** `perch member promote` repeated that the reader had not caught up or held no lease, and never named the drain.

**Cause.** A promotion needs a lease, which a drained node never gets, and the command waits for as long as catching up may take.

**Fix.** The command fails at once, and names `perch undrain`.

**Test.** `cluster.TestPromotingADrainedReaderNamesTheDrain`.

**Cost.** None.
