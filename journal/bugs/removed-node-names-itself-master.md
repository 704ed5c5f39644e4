# A removed node that ran again named itself master of every region

Status: fixed.

Found by a tester who wrote none of the code, in [a check from outside](../runs/outside-check-10.md).

**How it showed.** A node was removed, stopped, and was started again on its disk, as a reboot would do. Clients that still had its sentinel in their list were sent to it.
ioredis, node-redis and redis-py completed none of ten reads and ten writes each, although the other sentinels named a good stand-in. No answer was wrong.

**Cause.** A sentinel that has listened for 5 s answers with what it has heard, so that clients get an error and not a hang when a majority is lost. A removed node hears nobody, and was its own only candidate.

**Fix.** Time does not count towards those 5 s while the node's data, or a peer, says that it is no member. Until then its sentinel answers `LOADING`, and clients ask another.

**Tests.** `sentinel.TestARemovedNodeNamesNoMaster`, with a mutant, and `sim.TestARemovedNodeKnowsThatItIsNoMember`. With the tester's script all three clients now complete every request, also if the node was down at its removal.

**What failed.** A tester of the fix found that it missed a node whose network came up 9 s after its start. That node had begun to answer when it heard of its removal, and named itself for good.
A sentinel now goes back to `LOADING` when it hears of that, unless its node has served since it started. Such a node hands its clients over and stops, as before. A client that the node had drawn before it knew is told nothing, and may stay until the node is stopped.
`sentinel.TestANodeThatHearsLateOfItsRemovalStopsNamingItself` holds both cases, with two mutants. In the tester's case, the sentinel answers `LOADING` once its links are up.

**Cost.** None. A node that cannot hear of its removal is like any that is [cut off](cut-off-sentinel-names-a-dead-master.md), and so is one that was cut off, and has been running since.
