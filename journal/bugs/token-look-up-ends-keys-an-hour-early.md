# A token's look-up ended keys an hour early

Status: fixed.

Found by a test on real processes, by someone who did not write the code. [An earlier fix](token-behind-a-blocked-pop-is-too-old.md) caused it.

**How it showed.** One of three voters was an hour fast, and another was down. A client of the fast one pipelined a `ONCE` write behind a `BLPOP`. 100 bans of 30 minutes were gone at all nodes within 19 s.

**Cause.** The node dated its look-up of the token by its own clock, and stated no doubt. So the log's clock took that date.

**Fix.** A look-up has no date.

**Test.** `server.TestATokensLookUpDoesNotMoveTheLogsClock` has a mutant.
