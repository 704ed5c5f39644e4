# After a refused ONCE MULTI, the steps ran one by one

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** A pipeline had `ONCE token MULTI` with a token of 70 bytes, a `DECRBY` and `EXEC`. The first and the last got errors. The `DECRBY` ran, although its watched key had changed.

**The cause.** A refused `MULTI` opened no transaction. It is so in Redis too, but there no data of the application can cause that.

**The fix.** A `MULTI` whose `ONCE` prefix is refused opens a transaction that cannot run, at a node and at an edge. Its steps get an error in place of `QUEUED`, so a client that stopped at the first error is not misled later. `EXEC`, `DISCARD` or `RESET` ends it.

**The test.** `compat.TestARefusalLeavesNothingForTheConnectionsNextCaller`.

**The cost.** A client that sends such a `MULTI` by itself must follow it with `DISCARD`.

**Left as it is.** `TAGGED MULTI` is refused and opens nothing. Tagged commands have no order, so none is behind it.
