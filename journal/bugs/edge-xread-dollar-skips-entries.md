# A blocked XREAD from $ skipped entries when it changed node

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** The read's node was cut off, and a write was made elsewhere. The read returned only a later entry, with no error.

**Cause.** The next node took `$` for its own end of the log.

**Fix.** The edge and the Go client turn `$` into a position before the read blocks (`blocking.Read`). They pass a barrier, and ask the same node for its position. `XLEN` would not do: it is no position once the log is trimmed, and it needs the right to all keys.

**Test.** `TestABlockingReadThatMovesKeepsItsStart`, in `edge` and in `client`. The first was seen to fail without the guard.

**Cost.** Such a read passes two barriers, so an entry that comes at once, and a time-out, are later by one write's time.
