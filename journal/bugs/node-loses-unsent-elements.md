# A node put back nothing of a reply that it could not send

Status: fixed.

Found by a tester of [the edge's rule](half-sent-reply-is-put-back.md).

**How it showed.** A client hung up inside the reply to a pop of many elements. An edge put back those that had not left. A node put back none, in 14 runs of 14, and neither logged nor counted them.

**Was a promise broken?** The manual excepts a client that dies while its reply is on the way. But the same befell whole replies that waited in the same buffer, and a slow reader that the node itself disconnected.

**Cause.** A node counted elements as delivered just before it spelled their reply.

**Fix.** It counts the bytes that its socket has taken (`server/unsent.go`), and then follows the edge's rule, `Claim.AbandonAfter`. A node's claim has the reply in RESP3, so one that was cut is spelled again as its client had it.

**Cost.** One entry in a list for each pop, until its write ends. That was not timed. In a transaction with steps such as `PING`, a few more elements may be given up than had begun.

**Test.** `server.TestANodePutsBackOnlyTheElementsThatItHasNotBegunToSend` cuts the socket at each byte, and has three mutants.
