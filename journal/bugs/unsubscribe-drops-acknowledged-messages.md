# UNSUBSCRIBE dropped messages that were acknowledged before it

Status: fixed.

Found by a test of the clients by someone who did not write that code.

**How it showed.** A far subscriber sent `UNSUBSCRIBE` after a `PUBLISH` was acknowledged. The message never came, in 8 to 10 of 10 tries.

**The cause.** `PUBLISH` names no key, so it is acknowledged before a far node has applied it. The subscription ended at that node's own position.

**The fix.** The node first passes a barrier through the log, for all three forms and for `RESET`. One barrier serves all commands that have arrived. An edge asks for it with `CLIENT LISTEN CATCHUP`.

**The test.** `server.TestUnsubscribingWaitsForEarlierMessages`.

**Since.** [A later fix](unsubscribe-at-a-lagging-node-misses-a-message.md) covers a barrier that does not pass within 1 s.

**The cost.** Unsubscribing takes a write's time, and the connection's other messages wait meanwhile.
