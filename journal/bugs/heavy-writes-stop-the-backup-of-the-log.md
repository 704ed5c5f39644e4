# Heavy writes stopped the backup of the log

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** With pipelines at every node and `log_every` at 1 s, the kept log fell 13 s behind, and lacked up to 500,000 acknowledged writes.

**Cause.** Each round's barrier was submitted as a client's write, but did not wait for room as those do. A full node refused it, and the round stored nothing.

**Fix.** `Replica.PassBarrier` passes admission altogether, and has 30 s to be settled. Full backups and `perch backup` use it too.

**Tests.** `sim.TestAFloodDoesNotKeepABackupsBarrierOut`, and `TestAFullNodeDoesNotKeepABackupsBarrierOut` with the mutant `barrier/no_load_keeps_it_out`.

**Cost.** A node may hold one more tiny write than its bound, for each backup that is beginning.
