# A stop and a freeze of 3 s applied a write twice

Status: fixed.

Found by a test of the known limits by someone who did not write the code.

**How it showed.** go-redis's master got SIGTERM, and froze for 3 s just after a write that it had held began. The `INCR` counted twice.

**The cause.** The node had spent 2.1 s of the client's time-out of 5 s before it started the write.

**The fix.** [Such a client's write no longer starts in a stop](stop-repeats-a-stalled-pipeline.md). It runs at the next master. That page says which clients are left out.

**The test.** `server.TestNoWriteStartsInAPartingIfItsClientMayResend` failed before.

**The cost.** As on that page.
