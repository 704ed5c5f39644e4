# Only a leader sees unequal steps, and every key with a TTL is deleted

Status: fixed.

Found by a tester of the [hold on time](../held-time.md), on real processes.

**How it showed.** Of five voters, one was dead. Three restarted in turn, with clocks that were years ahead and differed, and one of those led. The fourth ran throughout, but logged no hold. None of 100 bans of 30 days was left.

**Cause.** While the clocks disagree, a witness goes by the lower bound. Every node but the leader forgot that in each round, since only chores had once needed it. And a leader that had never been sure ended keys by its own lower bound, with no wait for a witness.

**Fix.** Every node keeps its lower bound. A newcomer's wait covers that too, and begins anew whenever the time that it finds jumps.

**Test.** `sim.TestR41AFollowerWitnessesUnequalSteps`. The mutants are `R41/a_follower_is_a_witness` and `R41/a_lower_bound_waits_for_a_witness`.

**Cost.** A leader that has started among clocks that disagree ends its first keys up to 3 s later. While they disagree, any node whose monotonic clock loses 2 s may begin a hold, as only the leader could before. That is by reading.
