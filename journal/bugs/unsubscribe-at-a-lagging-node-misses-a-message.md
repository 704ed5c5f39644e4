# `UNSUBSCRIBE` can miss an earlier message at a node that lags by over 1 s

Status: fixed. It was what [an earlier fix](unsubscribe-drops-acknowledged-messages.md) left.

Found by the author of that fix, from its design.

**How it shows.** A `PUBLISH` is acknowledged, and the subscriber's node applies it 2 s later. An `UNSUBSCRIBE` that is sent meanwhile is confirmed after 1 s. The message never comes, and there is no error.

**Cause.** The node waits for a barrier only for `barrierPatience`, and then ends the subscription all the same.

A tester also showed it at a node that had been cut off for 0.9 s. There the barrier failed at once.

**Fix.** The node tries barriers for 3 s. If none passes, the command gets `NOLEASE` and the connection ends. So no confirmation ever follows a gap. `RESET` and the edge do the same.

**Test.** `server.TestUnsubscribingWaitsForANodeThatLags` failed before, and has a mutant. `TestUnsubscribingFailsAtANodeThatCannotCatchUp` has the error.

**Cost.** The connection's other replies and messages wait for up to 3 s. After that its other subscriptions end too, as they soon would at such a node.
