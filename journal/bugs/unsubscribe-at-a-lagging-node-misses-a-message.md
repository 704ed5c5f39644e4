# `UNSUBSCRIBE` can miss an earlier message at a node that lags by over 1 s

Status: open. It is what [an earlier fix](unsubscribe-drops-acknowledged-messages.md) left.

Found by the author of that fix, from its design.

**How it shows.** A `PUBLISH` is acknowledged, and the subscriber's node applies it 2 s later. An `UNSUBSCRIBE` that is sent meanwhile is confirmed after 1 s. The message never comes, and there is no error.

**Cause.** The node waits for a barrier only for `barrierPatience`, and then ends the subscription all the same.

**What to try.** Wait until the barrier passes, or until the node closes its subscribers for being out of touch. To close the connection after 1 s would cost its other subscriptions more.

**Test.** `server.TestUnsubscribingWaitsForANodeThatLags` is expected to fail.
