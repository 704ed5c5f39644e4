# A draining transaction deleted a list that it could not read

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** `MULTI`, `LRANGE key 0 -1`, `DEL key`, `EXEC` on 1,050,000 items gave an error for the first step, and deleted the list.

**Cause.** Each place that met a limit chose for itself whether that undid the transaction, and the limit on items did not.

**Fix.** Every limit of Perch's own is now a `limitError`. From feature level 1, one function, `isUndoneBy`, undoes the transaction or script around it.

**Tests.** `kv.TestALimitUndoesTheTransactionOrScriptAroundIt`. `TestBelowTheMendedLevelALimitFailsOnlyItsStep` shows that old logs replay as they ran.

**Cost.** A transaction with an `APPEND` past 1 MiB now fails whole, where only that step did.
