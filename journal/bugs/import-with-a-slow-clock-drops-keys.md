# An import from a machine with a slow clock dropped keys

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** With that clock ten minutes slow, keys with five minutes left never arrived, and others ended 600 s early. The import reported success.

**Cause.** It added `PTTL` to its own clock, and sent that as a date. A date in the past deletes its key.

**Fix.** Lifetimes are sent as lifetimes, by `PX` and `PEXPIRE`, less the time that the monotonic clock has counted since the source's answer. The cluster dates them as it does any other.

**Not chosen.** `PEXPIRETIME` would trust the source's clock, and a node's `TIME` would trust one node's.

**Cost.** None beyond that of [counting from the answer](import-shortens-ttls-when-source-stalls.md).

**Tests.** `compat.TestAnImportNeedsNoRightClock`.
