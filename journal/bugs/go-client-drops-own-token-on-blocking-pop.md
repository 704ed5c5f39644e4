# The Go client dropped the caller's token from a blocking pop

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** Two processes sent `BLPOP` under one token and tick, and got two elements.

**Cause.** Every blocking pop became a series of attempts, each with a number of the client's own.

**Fix.** A pop under the caller's token is one ordinary write, as at the edge. A `Handler` now gets `Reply.Raw` from any pop.

**Test.** `client.TestAPopKeepsItsCallersToken` and `TestAPopsHandlerGetsTheRawReply` fail without the fix.

**Cost.** Such a pop no longer waits for an element, as the manual says.
