# A connection that is closed loses the replies that its client has not read

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it. It is what [an earlier fix](edge-overflow-makes-ioredis-repeat-writes.md) left, and [shortened replies](../finishing-connections.md) have mended most of it.

Found by the author of that fix, from its design.

**How it shows.** A client is owed more replies than its socket holds, and reads nothing for 5 to 20 s, or is evicted as a slow reader. The connection is closed. A client that resends then repeats the writes whose replies were lost.

**Cause.** A client that does not read looks the same as one that never will. A stop must end, and memory is bounded.

**What is left.** A longer fixed wait was tried for that fix, and only moved the limit. To start no write until the earlier replies are read would hang every library that reads only after it has sent its pipeline. The client's own `ONCE` tokens make a resend harmless.

**Tests.** The large replies to its reads now give way to short errors first, and the kernel takes the rest. `edge.TestAClientThatReadsNothingForLongStillGetsItsLastReplies`, `server.TestAStopLeavesASlowReaderTheRepliesToItsWrites` and both packages' `TestASlowReaderLosesTheRepliesToItsReadsAndNotItsConnection` have mutants. A client whose *writes* have more replies than its socket can hold still loses them.
