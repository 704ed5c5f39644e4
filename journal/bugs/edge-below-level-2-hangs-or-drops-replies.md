# Below level 2, a forbidden write in doubt hung a pop, or cost a later write its reply

Status: fixed.

Found by a test of the edge by someone who did not write it. [The fix that added `FORFEIT`](long-outage-closes-an-edge-connection.md) caused it.

**How it showed.** Before `perch upgrade`, a node froze with a write that the others forbade. A `BLPOP` behind that write never got a reply. An `INCR` behind it ran, and the connection closed without its reply.

**Cause.** No node takes the `FORFEIT`, so nothing behind it can be sent, and the connection must end. But the relay first waited for the pop, which had no deadline.
And it answered the `INCR` and killed the connection in one step, before the reply was sent.

**Fix.** A pop behind a forbidden write in doubt has the usual deadline. The relay answers all its commands before it hangs up, and the edge then ends the connection between two pipelines, as in a clean stop.

**Tests.** `relay.TestAPopEndsBehindAWriteThatCannotBeForfeited` and `edge.TestHangingUpLosesNoReply`. They fail under three mutants, one for each part of the fix.

**Cost.** Below level 2 such a pop gets `UNKNOWN`. If it had run, its element reaches nobody. As in a stop, the connection may stay open for some 5 s, in which its commands are refused.
