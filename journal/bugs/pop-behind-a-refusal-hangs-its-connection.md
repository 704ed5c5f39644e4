# A pop behind a refused write hung its connection to an edge

Status: fixed.

Found by a test of the clients on real processes, by someone who did not write the code. [An earlier fix](queued-pop-gets-wrongtype.md) caused it.

**How it showed.** One client waited for `jobs`. Another sent two `SET`s, `BLPOP jobs 1` and `LLEN jobs` in an outage. The last two never got a reply.

**Cause.** The pop waited to be its connection's only command. But while a refusal stands, a connection takes one more.

**Fix.** It waits to be the first, and is then refused at once.

**Test.** `edge.TestAPopInLineIsRefusedWithTheWriteBeforeIt` has a mutant.
