# A blocked pop was woken by a key of another type

Status: fixed.

Found by a test of the commands by someone who did not write that code.

**How it showed.** `BLPOP k 2` got `WRONGTYPE` after another client's `ZADD k`, at a node and at an edge. Redis waits on.

**The cause.** The room counted lists and sorted sets alike.

**The fix.** A key has one line for each kind, and a waiter says which it wants.

**The test.** `server.TestAPopWaitsOnThroughAnotherType`.

**What is left.** A pop that is called for a list still gets `WRONGTYPE` if one of its keys has another type by the time of its attempt.

**The cost.** None.
