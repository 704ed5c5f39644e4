# Wrong passwords from a user's own address held up its first login

Status: fixed. [Different guesses at a slow hash](../security-limits.md) still do.

Found by the developers, who had listed it as a limit.

**How it showed.** Until a node has seen a user's password, each login derives a slow hash, in turn with others of that user and address. Behind an edge or a load balancer, all clients have one address. So after a restart the right password waited behind every wrong one.

**Cause.** Every hash was slow, although `perch user` draws 128 random bits, which no speed of guessing finds. And the same wrong password was derived again each time.

**Fix.** A drawn password gets a hash of one round, which needs no turn. Earlier releases read it too. A password that the operator chooses keeps the slow hash. For those, a node remembers wrong passwords, so clients that still have an old one cost one turn in all.

**Tests.** `access.TestADrawnPasswordWaitsForNoGuess` and `TestAWrongPasswordTakesOnlyOneTurn`. `TestGuessesDoNotDelayAFirstLoginFromElsewhere` now makes different guesses, since equal ones no longer queue.

**Cost.** 2 KiB for each password, and up to 8 more under guesses.
