# One late segment blocked restores from every later full backup

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** A segment of a log that a forced recovery had lost arrived afterwards. `extract` then failed with a fork, although it needed only a later full backup.

**Cause.** A restore checked every object of the timeline, and the keeper looked for strays only as a shift began.

**Fix.** A restore ignores what ends before its full backup. The keeper checks each listing, and puts a note beside a stray. That warns, and keeps it out of all restores.

**Tests.** `rebuild.TestAStraySegmentBeforeTheFullBackupBlocksNothing` and `keeper.TestALateObjectOfALostLogIsSetApart`, with the mutants `vault/an_earlier_stray_blocks_nothing` and `vault/a_stray_is_set_apart`.

**Cost.** None. If the cluster is lost before a listing, a restore through the stray still stops, and names it.
