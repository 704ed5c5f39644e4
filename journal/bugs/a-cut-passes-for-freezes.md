# A cut that leaked a few messages passed for a record of freezes

Status: fixed.

Found by seed 30 of `TestLongFaults`, once other changes had moved the simulator's draws. The cause is older than those.

**How it showed.** A voter's incoming links were cut for four seconds, and a message got through every 0.1 to 1.4 s. Two and a half minutes later it paused once, for 0.56 s. It then sat out for over 35 s, and a neighbour answered its reads.

**Cause.** A node's record of freezes goes by the gaps in which it hears nothing. The cut gave ten of those, and a bad record.

**Fix.** A gap counts only if at least half of the peers had been heard lately as it began. We first asked whether a majority of voters had been heard. With three voters, each message that got through made that true.

**Second fix.** A second reader found that the peer which gets through always counts as heard. With three nodes that is half of the peers. And real freezes went unrecorded while over half of the peers were down.
Counting cannot tell those two apart, but the peers' reports can. A gap is now part of a cut if, as it began, this node missed a peer that another peer heard. A peer that nobody hears is down, and shows nothing.
`TestACutAmongThreeNodesIsNoFreeze` and `TestFreezesCountWhileMostPeersAreDown` hold the two sides.

**Test.** `TestACutThatLeaksIsNoRecordOfFreezes` plays that seed, with a mutant.
