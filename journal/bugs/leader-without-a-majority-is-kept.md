# A leader whose log reached too few voters was never replaced

Status: fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
One voter of five was down, and the leader's log did not reach two of the other three. Nothing was chosen, and there was no takeover. The simulator showed the same with four voters and none down.

## The cause
A takeover needs a majority to suspect the leader. The leader and the one voter that it served got their probes back, so they were content.

## The fix
A voter also suspects the leader if the voters that do not are no majority (`leaderLacksMajority`). It does so once a slot has waited 100 ms longer than the farthest round trip,
or once that state has lasted for 1 s. The second rule is for a leader that still chooses its own writes, but hears none of half the voters.

## The tests
`TestALeaderThatReachesNoMajorityIsReplaced` in `internal/lab/sim` failed before. `TestAHealthyVoterGetsPastASickLeader/half_are_unheard` holds the second rule.
On real processes 200 of 200 writes now succeed, and the longest gap was 0.3 s.

## The cost
While a voter is down, fewer suspicions are enough for a takeover. That at first made one large value cost more ballots: see [that bug](large-value-breaks-promise-5.md).

**Second reading.** Sixty quiet clusters with spikes of 50 ms changed no leader in up to five minutes each. The mutants `stalls/leader_needs_a_majority` and `stalls/suspicions_that_last` now hold the two rules.
This guard backs up those of `mended/silence_is_no_queue` and `mended/lost_promise`, so those mutants remove it too. They no longer show that their first guard is needed by itself.
