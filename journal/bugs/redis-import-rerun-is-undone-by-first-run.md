# A second import from Redis was undone by the first

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** A node paused under an import, which was then interrupted. A second run copied newer data through another region, and `--compare` agreed. When the node woke, up to 8,677 of 60,000 keys went back to the first run's values.

**Cause.** `--from` sent plain commands. Only imports of files used the fence.

**Fix.** Every write of `--from` is an `EXECFENCED`: a transaction that states the fence's number, and runs whole or not at all. `bulk.Run` advances the same fence that files use, before the first write and after the last. So a run of either kind stops an earlier one of either kind. A run also fails if the log's id has changed, as after a restore.

**Not chosen.** A script or a `WATCH` on a key of the import's own needs no new level. But an import of a file would not stop such a run, and the key would stay among the user's.

**Cost.** `EXECFENCED` needs feature level 1, so `--from` refuses a cluster until `perch upgrade` has run, and writes nothing. Two runs side by side each need a `--lane`. The stream has an `EXEC` for up to 64 keys, where it had a command for each.

**Tests.** `compat.TestAnEarlierImportCannotUndoALaterOne`, `compat.TestMovingInUnderFaults`, `kv.TestAFencedTransactionRunsWholeOrNotAtAll`, and the mutant `import/transactions_are_fenced`.
