# A node that was replaced under its name, while it still ran, gave stale reads

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** On real processes, with three voters. The old process reached one of the other voters, and its empty replacement reached the other. The old one gave up to 89 stale reads in a row before it learned of the `Join` and halted.

**Cause.** The old process held a lease from itself and one voter. The new process and the third voter were a majority of witnesses that owed it nothing. R4's wait counted from the new process's start, which assumes that the old one is dead by then.

**Fix.** `replica/twins.go`. Half a second after a voter receives a `Join`, its grants have a floor at or past that slot. A voter that replaces another is no witness until 2.65 s after it has seen its `Join` chosen.
A majority accepted the `Join`, so every lease that ignores it has ended by then. Both rules wait only for time, so they cannot hang as [a release of the `Join`](../restarts.md) could.

That alone was not enough. Seed 1061 of `TestTwinSeeds` still gave a stale read, at the *new* process. The old one had caught up past the `Join` and a write in one step, and its last report
vouched for the write without its successor's debts. So a process that sees itself replaced is no witness from that instant (`TestR4ReplacedVoterIsNoWitnessAsItHalts`).

**Tests.** `TestR4ReplacedVoterThatStillRunsServesNothingStale`, with the mutant `R4/waits_after_its_join`. `TestTwinSeeds` replaces running voters at random; without the wait, 5 of its first 200 seeds gave a stale read. See also [the same cause at another holder](replaced-voter-still-grants.md).

**Cost.** A voter that restarts is ready 2.65 s after it has joined, where it was ready 2.05 s after its start. That holds up writes only if it is needed for the majority, as after a restart of all nodes or a forced recovery.
On simulated `kestrel`, one voter was ready about 2.9 s after its restart instead of 2.1 s. After a restart of all five it took about 4.3 s instead of 2.2 s, the restart's roll call included.
A voter that is told to stop waits for such a neighbour for up to 3.5 s, where it was 2.5 s (`TestHurriedRestartWaitsForTheNewWitness`).
A node that has not seen a `Join` chosen half a second after the voters received it has no lease until it does.

**What no fix can reach.** Copies of a majority of the voters, or of a sole voter, are simply a second cluster.

**Second reading.** Two relatives gave stale reads in the simulator, in every seed, and are fixed. Both come of a name that is *removed* while two processes run under it.
- A process that finds its name removed is a witness without any `Join`, so neither rule covered it, and it vouched for earlier writes without the other process's debts.
  A change of members now raises the floors as a `Join` does, and such a process waits 2.65 s after it has seen its removal chosen.
  The tests are `TestR4RemovedVoterThatStillRunsGivesNoLease` and `…ServesNothingStale`, each with a mutant.
  The cost is that wait, if a removal needs the word of a removed voter that restarted. A node that has not seen a change of members chosen half a second after the voters received it also has no lease until it does.
- An old process that caught up past its successor's `Join` *and* its removal in one step no longer saw itself replaced, and vouched in its last report.
  It now stops being a witness for good when it applies the `Join` (`TestR4ReplacedVoterIsNoWitnessOnceItsNameIsRemoved`).
