# EVALSHAs in one transaction exhausted every node's memory

Status: fixed.

Found by a test of the bounds on memory by someone who did not write them.

**How it showed.** A user who may only read sent 10,000 `EVALSHA_RO` of four scripts of 1 MB, in one transaction. Nodes of 512 MiB passed 2,000 MiB, and again at each restart.

**Cause.** A script that is used moves to the back of its shelf, and each move copied its source into a new mutation, before any charge.

**Fix.** The cache notes which scripts have changed, and saves each once, at the end of the slot. The saved records are the same, so this holds at level 0 too. From feature level 1, a move saves only an 8-byte stamp, in a record of its own.
To charge for the move was not chosen: a command's cost would then depend on other users' scripts, and no origin could estimate it.

**Tests.** `kv.TestUsingScriptsInTurnKeepsLittleMemory`. Its changes took 100 MB before the fix.

**Cost.** One more kind of record. At level 0, separate slots can each still write a source again.
