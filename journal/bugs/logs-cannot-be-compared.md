# Logs could not be compared after 64 changes of leader, or across an upgrade

Status: fixed.

**The last fix.** A node whose log cannot be compared no longer waits for ever. As a founder of a [recovery](../recovery-by-seal-and-commit.md), it keeps a copy of its data in `damaged/`, takes a snapshot, and counts as a whole disk throughout.
Beside a cluster that serves, it sets its data aside and starts empty. The branches and ancestors are gone. `TestR14VoterThatWasAheadBeforeAnUpgradeStandsIn` is an ordinary test.

The rest of this page is about the recovery that was replaced. Its tests and mutants may have gone with it.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** In three scenarios:

- A voter with a good disk missed a recovery and more than 64 changes of leader. When the next recovery needed it, `perch recover` never finished.
- The same happened to a voter that stayed down from before an upgrade, and missed two recoveries.
- A failed recovery left proposals under a release that kept no authors. After the upgrade they displaced an acknowledged write.

**The cause.** A checkpoint's lineage has the last 64 runs, and older releases wrote none. A missing author was also taken to match any other.

**The fix.** An era's first entries say which era it went on from, and through which slot. The checkpoint keeps that for the last 16 recoveries, each with the lineage as it then was (`protocol/lineage/ancestors.go`).
So the number of leaders no longer matters, and slots that a recovery kept need no authors. An entry without an author now differs from any that has one.

**The tests.** `TestR14VoterStandsInAfterManyLeaders`, `TestR14VoterThatSleptThroughAnUpgradeStandsIn` and `TestR14LeftoversOfAnOlderReleaseOutrankNothing`, each with a mutant.

**The cost.** Each entry has 8 more bytes in memory. Each forced recovery adds up to 1.6 KB to the checkpoint, for the last 16.

**What is still open.** A voter may be ahead of a recovery by slots that an older release wrote. It cannot then stand in for a voter that is lost later.
`TestR14VoterThatWasAheadBeforeAnUpgradeStandsIn` shows that, and is expected to fail. Those releases saved nothing that names a log once it is trimmed. To follow without proof would fork the log if the recovery had used an old disk.
So the voter keeps its data and serves nothing, and the way on is a backup from the folders. It takes a voter that has been down ever since the upgrade.

**An attempt that failed.** We let such a voter follow any era that went on from its own. With an old disk in the recovery, the voter then kept a write that the others had replaced, and the log forked.
`TestR14VoterWithALostWriteOfAnOlderReleaseStaysApart` shows that, and the attempt is kept as the mutant `R14/slots_without_authors_prove_nothing`.
The streams' hashes are no proof either. They leave out joins, changes of members and the origins' numbers, and they have positions, not slots.

By reasoning, the same is left for a voter that has missed over 64 leaders and also either over 16 recoveries, or one that chose only what it found and was followed by another.

**Second reading.** We found no way for a `Branch` to reach a log of which it is not true. On real processes, b12bfda and 580e070 each ran a recovery and were then killed under load. This release recovered from
one of their voters and the sleeper, and made a backup from folders of different eras. No acknowledged write was lost.
