# After restarts, a restore to a time forgot a slow clock

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** A voter whose clock was 200 ms slow took a `FLUSHALL`. All nodes restarted before that was backed up. A restore to 60 ms before it was sent kept it, with no warning.

**Cause.** Where no process had measured the skew, `Cut.Enter` allowed for late dates, but not for early ones. `CheckStart` allowed for neither.

**Fix.** Both allow for a clock that is as slow as a node would use, 250 ms. The restore then names the positions to choose from.

**Tests.** `kv.TestASkewedClockNeverMovesAWriteAcrossATimeLimitUnnoticed`, with a mutant, and `TestASlowClockMayHaveDatedTheLastWriteOfAnUndatedBackup`.
`node.TestScheduledBackupsRestoreToAnyPoint` repeats its last write until the receipts show that the skew was measured, and no clock slow. For a while it accepted a refusal instead, and chose a time 250 ms later.

**Cost.** In such log, which includes all that c38c3840 stored, times up to 250 ms after a write are refused too.
