# A clean stop applied part of a stalled pipeline twice

Status: fixed.

Found by a test of the known limits by someone who did not write the code.

**How it showed.** go-redis's master got SIGTERM. It then sent `INCR` and `SET` in one pipeline, and the `SET` came 2.8 s late. The `INCR` counted twice.

**The cause.** A node that was about to close a connection took 2.1 s of silence for the end of a pipeline, ran the write that had waited, and closed.

**The fix.** A connection that is to be closed starts no more writes if its client is likely to resend: it is named `region=…`, or is go-redis 9, or has ever sent a write in a pipeline.
A write that may be the end of an earlier pipeline gets `TRYAGAIN`, after 2.1 s or when the connection is no longer open. Any other is dropped with the connection. Nothing has run, so no stall and no freeze can make it run twice.
go-redis gets that refusal in the wording that it retries. It does so only if the refusal is its pipeline's first reply, and the connection runs no later write. So with its default retries the application sees no error.

**The test.** `server.TestNoWriteStartsInAPartingIfItsClientMayResend` has stalls of up to a minute, and failed before. `TestGoRedisTakesItsWritesPastAStopByItself` has the real client. The tests' hand-back no longer falls back to a stop if it does not drain.

**The cost.** A pool of such clients that does not retry gets up to two `TRYAGAIN`s on each connection at a stop, where one write used to wait and succeed. Its writes pause for the whole move, at least 3 s in place of 2.2.

**Since.** [Later fixes](one-rule-for-closing-costs-some-clients.md) cover a pipeline whose first write ran before the stop, connections without a name in a hand-back, and more libraries.

**Not chosen.** To refuse for all clients would fail a plain pool behind a balancer at every stop. A longer silence only moves the bound, and passes a time-out of 3 s.
