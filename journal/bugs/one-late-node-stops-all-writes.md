# One node whose messages came seconds late made every write fail

Status: fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
All that one node sent was 3.5 s late. It was barred, readmitted 8 s later, and from then on every write at every node ended in `UNKNOWN`. A reader was enough.

## The cause
After ten samples the delay was taken for distance, and distance excused any lag. The node's grants had run out when they reached it, so it never had a lease. But every voter owed it, and so each write waited for its receipt.

## The fix
A round trip counts as distance only up to 500 ms beyond that to the nearest majority that is heard (`measureReach` in `replica/peers.go`). A node beyond that:
- is late to its grantors, even while no writes show it;
- feeds no reader;
- is not excused its round trip as leader;
- does not lengthen the waits that go by the farthest voter.

Distance also excuses a lag of 1 s at most.

## The tests
`TestALateNodeStopsNoWrites`, `TestALateNodeIsNotOwedInAnIdleCluster` and `TestLeaderPausesWhileAVoterIsLate` in `internal/lab/sim` failed before.
On real processes 200 of 200 writes now succeed, with a late voter and with a late reader. The longest gap was 0.4 s.

## The cost
A node that really is that far away, as behind a satellite, holds no lease. Its reads go to another node.

**Second reading.** With three voters 20 ms apart, a reader or voter whose round trips were 450 ms longer kept its lease. At 540 ms it had none, as the cost above says; at 580e070 it had one.
Neither caused a takeover. The mutants `stalls/lateness_is_no_distance` and `stalls/late_node_under_load` now hold the guards.

With the longer leases of [another fix](fast-slew.md), `TestDelaysTriple/all/far` failed in seed 10, which CI runs. When all round trips grew to 900 ms, voters believed the other peers' new distance before the leader's,
and replaced it. A voter now goes by its own measure of the leader if that is clearly longer (`leaderRoundTrip`). The step in delay can still pass for silence and cost a takeover, as it could at 580e070.
At such distances that can outlast a write's 3 s: it did in seed 100, and in no other of the first 100. At 580e070 none of those failed.
