# A restore to a time kept later writes

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** The keeper's clock was an hour slow. A restore to 2 s before a `FLUSHALL` began from a full backup that had it.

**Cause.** Objects were dated by the keeper's own clock.

**Fix.** They are dated by bounds from the voters' calendar: a segment by a time that had certainly passed before its barrier, and a full backup by one not yet reached after it. The schedule and the pruning go by the calendar too.
A date with no receipt behind it is not trusted. The restore then goes by the dates of the last 10,000 writes in that full backup, and does not vouch for the time at which the log ends.

**Tests.** `rebuild.TestTheDateOfAFullBackupWithNoReceiptIsNotTrusted`, with the mutant `vault/one_clock_dates_no_full_backup`; `node.TestTheKeeperGoesByTheVotersClocks`; `keeper.TestSeedsRestoreAllThatTheBackupsClaim`.

**Cost.** While the clocks are in doubt, the log is stored but its time stands still. So it may be reported as overdue.
