# A killed recovery lets a mere proposal displace an acknowledged write

Status: fixed.

Found by the author of [an earlier fix](killed-recovery-on-an-old-disk-loses-a-write.md), from its design. It was shown in the simulator, and not on real processes.

**How it showed.** A leader that is cut off proposes a write. The other two voters acknowledge another in that slot, and one of them then gets an old disk. `perch recover` runs on that and the deposed leader, and is killed after its commit.
The third voter returns, and the command is run again. The proposal wins, and the acknowledged write is displaced.

**Cause.** The commit accepted the proposal at the new era's ballot, and so erased the lower one by which it would have lost.

**Fix.** The plan lists the ballots at which it found its slots, and each founder saves that list in `FINDINGS`, ahead of the commit. Where a later seal leaves out the opening, since the attempt cannot have started, it gives those ballots too.
That is safe on good disks. Each is the highest that the plan counted there, so a chosen value keeps its rank, and an attempt that never started has chosen nothing.

The earlier page thought that this needs a new format of the log. It does not: the list is as short as the plan, and an earlier release ignores it. With an earlier command or founder the write is displaced as before, and reported.

**An attempt that failed.** The ballots alone did not survive a second killed attempt after a restart. Only the process had known which voters could have started the first, so the second took that over whole. The folder now keeps those names too.

**What stays.** The earlier page's two cases, in which the first attempt may have served. `perch backup folder` goes by the new ballots, since it cannot know that no absent node has started.

**Cost.** One more file is synced in each recovery.

**Test.** `sim.TestR14AKilledRecoveryLetsNoProposalOutrankAWrite`, with two mutants.
