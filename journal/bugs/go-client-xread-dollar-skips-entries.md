# The Go client's XREAD from $ skipped entries when its node froze

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** The read returned only a later write, with no error.

**Cause.** A hedge sent the command unchanged, and the next node took `$` for its own end of the log.

**Fix.** The same as [at the edge](edge-xread-dollar-skips-entries.md).

**Test.** `client.TestABlockingReadThatMovesKeepsItsStart` fails without the guard.

**Cost.** As at the edge. A hedged read still waits for its whole `BLOCK` again.
