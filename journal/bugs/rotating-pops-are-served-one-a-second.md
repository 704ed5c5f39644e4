# Blocked pops that rotate a list were served one a second

Status: fixed.

Found by a test of the commands by someone who did not write that code.

**How it showed.** Of eight workers in `BLMOVE ring ring LEFT RIGHT 4`, five timed out although the list was never empty.

**The cause.** A turn ended only when the list shrank, or after a second.

**The fix.** A waiter stays in the room until its command is over, and its turn then passes on at once. That also covers an attempt that fails, one that takes from another key, and a client that has gone.

**The test.** `server.TestRotatingPopsAreAllServed` and `blocking.TestAnElementThatRemainsGoesToTheNextAtOnce`. `TestEachElementCallsOneWaiterInTurn` now ends its first turn by leaving.

**The cost.** None. Such pops take one write's time each.
