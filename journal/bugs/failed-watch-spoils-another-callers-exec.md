# A refused WATCH failed the next caller's transaction

Status: fixed.

Found by a test of the known limits by someone who did not write the code.

**How it showed.** With redis-py's pool, one caller's `WATCH` got `NOPERM`. The next caller watched nothing, and got `WatchError`.

**The cause.** Any failed `WATCH` made the next `EXEC` reply null. Clients send no `UNWATCH` after a `WATCH` that failed.

**The fix.** A `WATCH` that is refused as Redis would refuse it is forgotten, as it is there: `NOPERM`, `NOAUTH`, or no keys. An edge tells a node of a lost watch by a `WATCH` without keys, so that one still counts on a strict connection, and the edge answers its clients' own. On a connection named `only-watched`, an edge now waits for the reply to the `WATCH` before it judges the `EXEC`.

**The test.** `compat.TestARefusalLeavesNothingForTheConnectionsNextCaller` failed before.

**The cost.** One more round trip from the edge to its node, for each `EXEC` under `only-watched`.

**Left as it is.** After a failure that only Perch has, such as `NOLEASE` or a limit, the next `EXEC` still does not run, and [gets an error](failed-watch-silences-the-next-transaction.md). A node cannot tell two callers apart, and the other choice is a transaction that runs unwatched.
