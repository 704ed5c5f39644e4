# Behind an edge, the Go client could read from before `$`, and left its reads at the node

Status: fixed.

Found by a tester who read the client.

**How it showed.** `XREAD BLOCK 0 … $` could return entries from before the call. A call that had timed out or been cancelled stayed at its node until the stream grew, which for a quiet prefix may be never.

**Cause.** `$` became a position in two commands, a barrier and `INFO`. An edge may send those to different nodes. And a node ends a read only when its connection closes, which the Go client's does not.

**Fix.** One command, `XINFO END stream`, replies with its own barrier's position. A node of 0.11 rejects it, and gets the two commands as before.
The client asks a node to wait for only a second beyond the call's deadline, and asks again if the null comes before that deadline.

**Tests.** `client.TestABlockingReadTakesItsStartFromOneReply`, `client.TestANodeKeepsABlockingReadLittleLongerThanItsCallerWaits` and `cluster.TestTheGoClientReadsFromTheEndOfTheLog`.

**Cost.** Each blocking read of the Go client has a goroutine. One that is cancelled stays at the node until its deadline.
