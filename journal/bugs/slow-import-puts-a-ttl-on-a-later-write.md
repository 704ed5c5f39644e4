# A slow import put the source's TTL on a value that was written after it

Status: fixed.

Found by a test of the operator's tools at c49dba51, by someone who did not write them.

**How it showed.** After one stall of 1.5 s, up to 9,418 keys that an application had rewritten got the source's TTL, and vanished. The import exited 0.

**Cause.** A lifetime counts from when its write runs. So [an earlier fix](import-shortens-ttls-when-source-stalls.md) followed a slow write with a bare `PEXPIRE`.

**Fix.** There is no second write. After it has read a page's lifetimes, the import asks the cluster for its date, and writes deadlines. `EXECFENCED` has two more steps for that, from feature level 2.

**Test.** `compat.TestAnImportThatIsHeldUpWritesEachKeyOnce`.

**Cost.** Each page that has a lifetime takes one more write, for which its keys wait.
