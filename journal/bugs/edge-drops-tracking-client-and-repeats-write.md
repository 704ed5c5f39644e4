# The edge dropped a tracking client with a write in flight, which then applied twice

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** All nodes froze for 8.5 s under a go-redis connection with `CLIENT TRACKING ON`. Up to 7 of 14 `INCR`s applied twice.

**Cause.** A feed that found no node closed its connection at once, with writes unanswered. A tracked read also waited for the feed with no deadline.

**Fix.** A connection without subscriptions stays open, and its keys are invalidated until a node takes over. A read waits for tracking until 1 s before its deadline, and is then invalidated behind its reply. A connection that must close takes no more commands, and first gets the replies to those that it has sent.

**Test.** `edge.TestATrackingClientOutlastsItsFeed` and `TestADroppedListenerGetsTheRepliesToItsWrites` fail without the fix.

**Cost.** A subscriber that is closed between two packets of one pipeline can still resend that pipeline's writes. To wait for a lull would keep it connected for 3 s while it misses messages.
