# The edge ignored the name only-watched

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** The edge was killed and restarted between ioredis's `WATCH` and its `MULTI`. The transaction ran unwatched, and overwrote a change.

**Cause.** The edge only stored a connection's name.

**Fix.** The name's meaning and its error are in package `resp`, for nodes and edges. The edge refuses an unwatched `EXEC`, and any write outside a transaction, as a node does.

**Test.** `compat.TestAnEdgeHeedsOnlyWatchedAsANodeDoes` sends the same pipelines to both, and fails without the fix.

**Cost.** A connection with that name can no longer make plain writes through an edge. An unwatched `EXEC` with a bad step gets `UNKNOWN`, where a node says `EXECABORT`.
