# In a pipeline, `TIME` can tell less than a script ahead of it was told

Status: open. The manual promises nothing about it.

Found by a tester's record, in which the two were up to 475 ms apart. A later record with 2,319 such requests had no case, so the cause below is from reading and a unit test.

**How it shows.** A pipeline has a script that calls `TIME`, then a plain `TIME`, and then a write. The second time is earlier than the first.

**Cause.** Such a `TIME` takes its place in the log. If the log fails to answer it, as in a takeover, the node tells the time at which it was sent (`timeToTell` in `server/dates.go`). The script was told the log's clock, which other nodes' writes had moved on.

**Why it is left.** No fix was built. The node does not know what the script was told. To tell the present would break a rule that matters more: the commands behind may have run by then, and found a key that is due by that time. The only other choice is an error, which would fail a `TIME` that is harmless to nearly every client.

**Test.** `server.TestATimeThatTheLogFailsToAnswerIsNotBeforeThatOfAScriptAheadOfIt`.
