# When a lost majority returned, sentinels sent clients from node to node with no handover

Status: fixed.

**How it was closed.** [The log now names the masters](../naming-masters.md), so without a majority none changes, and no sentinel guesses. A connection's name plays no part.
`sim.TestR22ALostMajorityMovesNoMaster`, `TestR22NoCutsRepeatAWrite` and `compat.TestNoLostMajorityMakesAClientWithDefaultsWriteTwice` hold that.
The rest of this page describes the code of 4277865, and the patches before it.

Found by a tester of the clients, on real processes.

**How it showed.** Three voters of five were paused for 7 s, or all links were cut for 6 s. The clients' own node was not paused. As the outage ended, its sentinel named three masters within 0.1 s.
go-redis 9.24, with its name set and its default retries, applied 24 to 60 `INCR`s twice in each of five runs.

**Cause.** A node without a majority cannot tell whether the others are frozen or have gone on without it. So it hands its region over, and its sentinel names the silent node that should stand in.
That is only a guess, and changes as each node is heard again. The nodes that it named took the waiting clients' writes. But they had never claimed the region, so none drained those writes before the next was named.
A node may also claim the region in that moment, when its sentinel has already moved on. go-redis hears the news 0.7 s late, so it is still writing there.

**Fix.** It shares a rule with [another bug](mute-master-loses-its-writers.md): a node starts no write whose client may be sent elsewhere without a handover (`mayLeaveUnannounced` in `api/sentinel`).
If go-redis, node-redis or ioredis names a region that the node does not claim, its writes get `TRYAGAIN`, unless the node has been serving for 1.5 s. By then the sentinels that hear it go by claims again.
A claim that a node makes while it is not serving counts only after the same time.
That permission lapses by the clock, so a node that wakes from a freeze refuses the writes that it finds in its sockets. Sentinels still change their guesses, which now costs only time.

**What is left.** A connection with no name, or of another library, is not protected. Without a name, a node cannot tell it from a plain client's, whose writes must resume as soon as the majority is back.
The settings of docs/clients.md give the name, or resend no write.
This fix also left named clients exposed to a sentinel that stays cut off, and so goes on guessing at a node that is steady. That is [another bug](healed-sentinel-corrects-its-guess.md).

**Tests.** `sentinel.TestANodeThatIsNamedOnAGuessStartsNoWrite` runs a sentinel and its server on simulated time, and fails under each of three mutants. `TestAClaimWithoutALeaseStartsNoWriteUntilGoRedisHasHeardTheNews` fails under a fourth.
The simulator of the protocol has no sentinels, so it does not run this.
`TestANodeThatIsNamedOnAGuessStartsNoWriteOfAClientWithoutAName` shows what is left, and is expected to fail.
With the fix, the tester's five clients repeated no write in 12 pauses and 12 cuts of all links.

**Cost.** Such a client's writes fail, with no effect, at a node that is not its region's master and has had no lease within about 2.5 s. If that node is about to stand in, they fail until it hears that it should.
After an outage in which their region was handed over, they resume up to 1.5 s later than they did.

**An attempt that failed.** At first every claim counted at once. One run was clean, but in the next go-redis applied 20 writes twice in two pauses, and 40 in two cuts of all links.

**Not chosen.** We reasoned about these, and ran none.

- Keeping the first guess until some node claims the region saves all moves but the last, which still has no handover.
- A node that never yields to silent peers would keep its clients through a real partition, where the other side could serve them.
- A node that claims a region when it sees that region's clients needs their names too.
