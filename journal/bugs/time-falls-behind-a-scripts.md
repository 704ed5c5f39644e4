# In a pipeline, `TIME` can tell less than a script ahead of it was told

Status: fixed.

Found by a tester's record, in which the two were up to 475 ms apart. A later record with 2,319 such requests had no case, so the cause below is from reading and a unit test.

**How it showed.** A pipeline had a script that calls `TIME`, then a plain `TIME`, and then a write. The second time was earlier than the first.

**Cause.** Such a `TIME` takes its place in the log. If the log failed to answer it, as in a takeover, the node told the time at which it was sent. The script was told the log's clock, which other nodes' writes had moved on.

**Fix.** A connection notes the log's clock when it answers a script or a transaction. A failed `TIME` that would tell less gets `NOLEASE`, like any read between writes. Any other is answered as before.

**Rejected.** To tell the later time would break a rule that matters more: the commands behind may have run by then, and found a key that is due by it.

**Cost.** That error, in a takeover, even if the script did not ask for the time.

**Test.** `server.TestATimeThatTheLogFailsToAnswerIsNotBeforeThatOfAScriptAheadOfIt`, with a mutant. While the bug was open it expected the script's time. It now expects the error.
