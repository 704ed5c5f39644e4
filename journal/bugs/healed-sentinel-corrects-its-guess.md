# A sentinel that had been cut off corrected its guess with no handover

Status: fixed.

**How it was closed.** [The log now names the masters](../naming-masters.md), and a sentinel that cannot read it names none. So it has no guess to correct.
`sim.TestR22NoCutsRepeatAWrite`, `sentinel.TestLateNewsGoesOnlyToThoseWhoCannotHaveHeardIt` and `compat.TestNoPartitionMakesAClientWithDefaultsWriteTwice` hold that.
The rest of this page describes the code of 4277865, and the patches before it.

Found by a tester of the fixes to handovers, on real processes.

**How it showed.** Of five voters, `usw-1` was frozen for 4 s. Just before it woke, `use-1` was cut off from its peers for 10 s. The clients of `use` had their names set, and listened to their own node's sentinel.
In three such cuts, go-redis 9.24 with its default retries applied 40 `INCR`s twice, and node-redis without `sendOnce` 59. With the settings of docs/clients.md, go-redis and ioredis repeated none.

**Cause.** A sentinel that is cut off must guess who stands in for its region. `use-1` named `euw-1`, since `usw-1` had been silent. But `usw-1` claimed the region.
`euw-1` took the clients for strays and ran their writes, as [an earlier fix](lost-majority-shuffles-masters.md) lets a steady node do. It closed their connections every 2 s, and the sentinel sent them back.
At the heal `use-1` heard of the claim, and announced it at once. The clients hung up on writes in flight, and sent them again.

**Fix.** Both nodes see the cut end, so that is their signal, and no message changes.

- A sentinel keeps a master that it named while cut off until the two nodes have heard each other for 1.5 s, and for at most 5 s after it knows better. It does not if that node has since claimed the region, cannot serve, or is gone.
- For 3 s after a node and a peer hear each other again, it gives `TRYAGAIN` to the writes of go-redis, node-redis and ioredis that name a region which it does not claim. A gap of under 0.4 s does not count, nor does a peer's clean stop.

So the writes in flight have 1.5 s to be answered, and no more start until go-redis has heard the news. While the cut lasts, the clients write at the guessed node as before.

A second tester let the cut heal for a second and return. The 5 s then ran out inside the second cut, and the same clients repeated 29 to 60 writes. They now start again whenever the sentinel is cut off (`TestASentinelKeepsItsGuessIfTheCutHealsOnlyForAMoment`).

**What is left.** We reasoned about these cases, and saw none on real processes.

- If the link to the guessed node returns over 1.5 s before the news of the true stand-in, the sentinel announces that at once, and the node may be taking writes again.
- A write that takes over 1.5 s at the heal is still in flight at the announcement.
- A connection with no name, or of another library, is not protected, as in [the earlier bug](lost-majority-shuffles-masters.md).

**Tests.** `sentinel.TestAGuessedNodeStartsNoWriteAsTheSentinelReturns`, `TestAHealedSentinelKeepsItsGuessUntilThatNodeHasAnsweredItsWrites` and `TestAHealedSentinelKeepsNoGuessInVain` run a sentinel and its server on simulated time. Each fails under two mutants.
The simulator of the protocol has no sentinels, so it does not run this. `TestASentinelWhoseLinksReturnFarApartWarnsTheNodeThatItGuessed` shows the first case that is left, and is expected to fail.
We ran the tester's case again, with three cuts in each run. Without the fix, go-redis repeated 40 writes and node-redis 58. With it, none of the five clients repeated any in two runs.

**Cost.** The clients of a wrong guess cannot write for 1.5 s after the heal, or 2.2 s for go-redis. Those writes fail with no effect. With its default retries, go-redis failed 520 and 578 writes in a run, against 239 without the fix.
If the guess was right, it failed 225 against 219. A node cannot tell such clients from a stray, or from one just ahead of a claim, so those fail too if they come within the 3 s. At other times they write as before.
Any peer that keeps coming and going renews those 3 s. Beside one that froze for 0.6 s in every 2 s, node-redis failed 1,213 writes in a cut, against 238.
If the guessed node has itself fallen silent, the sentinel names it for up to 5 s longer.

**Not chosen.** We reasoned about these, and ran neither.

- A node could refuse such clients whenever another claims their region. That fails every stray, and leaves the clients of a wrong guess with no way to write for the whole cut.
- A sentinel could keep its guess with no help from that node. But it must name its own node in the end, and that move has no handover either.
