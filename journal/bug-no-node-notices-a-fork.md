# A node that got another result from the same log went on answering

Status: partly fixed.

**How it showed.** A stopped node's state was given one write more than the others'. After its start it was ready, answered from that state, and could lead.
A cluster that the first release had forked stayed forked in the same way.

**The cause.** No message between nodes said anything about results.

**The fix** is the second half of R21, in `internal/replica/fork.go`.
- As it settles a write, a node adds the keys and values that it stores to a running hash, which is saved in each checkpoint. At each tick and each join it combines that with the stream's hash.
  The stream's hash alone would miss equal commands with unequal effects. The running hash alone would miss a fork from before the upgrade.
- Voters state their latest outcome in each answer to a renewal. So a node that starts is compared at its own join, by the same messages that would give it a lease.
- A node that differs from a majority of joined voters that agree sets its data aside, and refills from a snapshot. Its log and `perch status` give the reason, and `PerchFork` fires until the folder is removed.
  With no such majority nobody stops, and the same three say that nodes differ.

**The tests** are `TestR21*` in `internal/sim`, with the mutants `R21/*`, and `TestNodeThatHadForkedSetsItsDataAside` in `internal/node`, which upgrades folders of the first release.
Every other simulated run compares the running hash in every checkpoint, and fails if any node reports a difference.

**The cost.** Two hashes for each key written, 9 bytes in each checkpoint and about 23 in each answer to a renewal. A node that forks needs room for a second copy of its data.

**What remains.**
- A running node that forks gives wrong answers until the next tick, which is about 5 s at most.
- A value that was altered without a trace in the stream shows only when a write depends on it.
- The majority may be the side that is wrong. A first draft of one scenario saw that: the altered node had trimmed its log, a second took a snapshot from it during a restart of all, and the third was outvoted.
  Its data is kept.

**Mutants that changed.** Four older mutants make replicas differ, and now fail as a fork, which is sooner than the wrong answer that they were held to:
`trap/expiry_is_logged`, `trap/token_is_a_key`, `tokens/charges_are_saved` and `R16/ticks_are_saved`. Their tests are unchanged.

**Second reading.** One bad voter of three could stop a healthy one. The third voter had been cut off, took its snapshot from the bad one, and so made a majority with it.
A node that differs from a voter, and has no majority on its side, now reports `Disputed`, and nobody asks it for a snapshot. The cost is that the third voter stays behind until the operator
has chosen a side. `TestR21SnapshotBreaksNoTie` shows it, with the mutant `R21/copies_break_no_tie`. A snapshot that is taken before the difference has shown still spreads it,
as `TestR21EarlySnapshotStopsNoHealthyVoter` shows, which is expected to fail. The healthy voter's data is then set aside, and kept.
Folders of both earlier releases were upgraded under load, with their nodes at different positions. Expiry, `FLUSHALL`, a frozen node, a snapshot, a restart of all and a restore then raised no false alarm.
The four changed mutants fail because checkpoints really differ, so their tests are as strict as they were.
