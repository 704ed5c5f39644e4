# A reply that was cut inside its last element crashed the edge

Status: fixed. No release had it.

Found by the test that cuts [a node's replies](node-loses-unsent-elements.md) at each byte, once nodes shared the edge's rule.

**How it showed.** A panic in `putback.round.push`.

**Cause.** Since [elements that have begun to leave stay gone](half-sent-reply-is-put-back.md), a pop may have nothing to push. If no other was owed, the round sent nothing, took that for a failure of its first push, and looked that up.

**Fix.** A round with nothing to push ends.

**Test.** `server.TestANodePutsBackOnlyTheElementsThatItHasNotBegunToSend` panicked without it.
