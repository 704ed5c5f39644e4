# Commands behind a write and SUBSCRIBE ignored the subscription

Status: fixed.

Found by a test of the known faults by someone who did not write that code.

**How it showed.** After `SET` and `SUBSCRIBE` in one pipeline at a node, a write ran in RESP2, where Redis refuses it. In RESP3 a `PUBLISH` replied 0, and yet was heard.

**The cause.** A command is judged on its arrival, and `SUBSCRIBE` was still waiting for its turn.

**The fix.** While a command of that family waits, its connection takes no more, as behind a blocked pop. The edge already waited.

**The test.** `server.TestCommandsBehindASubscriptionThatWaitsSeeIt`.

**The cost.** None that was seen. Such commands waited for it anyway.
