# A deaf voter that went round a link kept a leader that had no majority

Status: fixed.

Found by a tester of the fixes to takeovers, on real processes.

**How it showed.** One voter of five went round its link with the leader, and later turned deaf. The leader's log then stopped reaching two others. Three voters were healthy, but writes stalled for 9.4 s, in three runs.
Before 47e4e4e they stalled for 0.3 s, as they still do without the detour. No answer was wrong.

**Cause.** It was a fault of [the fix for a bare majority](bare-majority-changes-ballots-for-ever.md). `leaderLacksMajority` took `GoingRound` as proof that a voter hears. A deaf voter cannot clear that flag, and suspects the leader only after 10 s.
We kept that fix, since its bug stopped all service for as long as it lasted.

**Fix.** As the tester proposed, such a voter counts only if it has answered lately (`goesRound` in `leaderLacksMajority`). In the tester's run the stall was then 0.3 s. Only the timing of takeovers changes.

**Relatives.** Of 799 random cuts in the simulator, 12 stalled clearly longer than before 47e4e4e, and 4 less long. None of the 12 had a paused leader. The fix ends nine of them.
The other three involve no detour that was set up beforehand, and are [an open bug](relay-keeps-a-leader-without-a-majority.md).

**The test** is `sim.TestADeafVoterOnADetourMakesNoMajorityForTheLeader`, with the mutant `R11/deaf_voter_on_a_detour_is_not_served`.
