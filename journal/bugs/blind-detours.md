# Both ends of a dead link kept detours that led nowhere

Status: fixed.

Found by a tester of the core, on real processes.

**How it showed.** Of five voters, the leader and one other could not reach each other. A third could not reach the leader, and a fourth could not reach that voter, as with two wrong lists in firewalls. The fifth had only good links.
Every write at that voter got `UNKNOWN` for as long as this lasted, while it kept its lease and said that it was ready. The others took writes. No answer was wrong.

**Cause.** While a peer is silent, a node goes round by whoever hears that peer. Only the peer's own reports say whether it hears that relay in turn. If both ends chose badly, no report arrived, and both kept their choice.

**Fix.** Between the leader and any other node, once one that others hear has been silent for 2 s, a copy of the node's report takes each other detour in turn. One that arrives lets the peer choose a way that works. The choice of ways itself is unchanged.

**An attempt that failed.** At first any two nodes did this. A tester found that a reader then heard the voter of its region again, and left a working feed for that voter, over a detour that carried no log. It lost its lease and took no write.
The same tester found that the fix can change who takes over, and so meet [another bug](voter-two-relays-from-the-leader.md). In 62 random sets of cuts, 29 went better with the fix, and two had a new wait of 2 s at one node.

**Tests.** `sim.TestR11BothEndsLeaveADetourThatLeadsNowhere` and `TestR11AReaderKeepsItsFeedBesideABlindDetour`, each with a mutant. With the tester's script, 88 writes of 88 are now answered in each of three runs, where none was.

**Cost.** Twenty more small messages a second for each such peer. A peer that nobody hears costs nothing. No format has changed.
