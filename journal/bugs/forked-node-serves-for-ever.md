# A node whose log had forked was taken back, and answered from it for good

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** After voters restarted on old disks without it, a voter with the lost writes came back, got a lease, and gave other answers than
the rest for as long as it ran. A reader that returned to a rolled-back majority served the lost writes from its stream. No log mentioned it.

**The cause.** Within one era, nodes compared slot numbers and ballots, and never what was in the slots.

**The fix** is the first half of R21, in `internal/replica/fork.go`. It uses the digests of `protocol/lineage`, which forced recovery compares eras with.
- Every message carries the sender's chosen slot and its lineage, so either end can compare at once, whichever is ahead. A report alone would not do:
  the log travels on another connection, and could arrive first.
- All messages from a peer of the same era whose log differs are dropped. The returning node so gets no grant and no slot, and no barrier for a read of its stream.
- Once a majority of joined voters agree with each other and differ from it, the node sets its data aside and refills from a snapshot, as it does after a forced recovery.
- An old disk from a smaller cluster is a majority by its own count. It gives way to a peer with a later membership that goes on holding a lease.

**The tests** are `TestR21*` in `internal/lab/sim`, with the mutants `R21/*`. They force a fork by rolling all voters back, or by forging an entry.
Every other simulated run fails if any node reports a difference.

**The cost.** About 6 bytes and one comparison for each message. A connection spells out the lineage only when it changes. There is no cost for each write.
A voter whose log has forked no longer counts toward a majority, even if that leaves too few.

**What remains.** Logs cannot be compared across more than 64 changes of leader. Such a node is compared once it has caught up, and a snapshot may have replaced its data by then.

**Second reading.** With five voters, one forked voter could stop both a restart and `perch recover`. It counted as heard, so the other four waited for a restart, which needs its dropped answers (4 seeds of 4).
It now counts as absent, and the command goes on without it (`TestR21RecoveryGoesOnWithoutAForkedVoter/five`, mutant `R21/forked_voter_is_absent`).

**Second reading, continued.** One node could stop a healthy majority. An old disk from a one-voter cluster went on alone, and its operator removed the readers that it could not reach.
Its membership was then the later one, and when the network healed, the nodes of the real cluster set their data aside.
A node now gives way only to as many such peers as make a majority of its own voters. `TestR21OldDiskThatChangedItsMembersStopsNoMajority` shows it, with the mutant `R21/one_old_disk_stops_no_majority`.
In that case neither side stops, and both say that they differ. The encoding of lineages on a connection, and the handling of late messages, were read and showed no fault.
