# An edge put back elements that it had begun to send

Status: fixed.

Found by a reader of [the fix for evicted readers](evicted-reader-loses-its-pops.md).

**How it showed.** An edge ended a slow reader's connection in the middle of the reply to `LPOP q 3`. All three elements went back, though the client had whole ones. A client that handles elements as they arrive gets them twice.

**Cause.** A reply counted as delivered with its last byte, and as unsent until then.

**Fix.** The outbox counts how much of each such reply the socket has taken. Only the elements that begin after that go back. To count the whole reply as delivered with its first byte was simpler, but would lose thousands of elements for one.

**Test.** `server.TestAnEdgePutsBackOnlyTheElementsThatItHasNotBegunToSend`, with a mutant.

**Cost.** Stock libraries hand out no part of a reply, so their workers lose the elements that had begun to leave. That is at most one reply for each connection. It is logged, and counted in `perch_edge_pops_given_up`.
