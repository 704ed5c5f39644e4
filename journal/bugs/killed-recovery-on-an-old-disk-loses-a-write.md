# A recovery that never started lost a write that a returned voter had

Status: fixed.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it showed.** Two voters of three take a write and crash. One gets an old disk, and is recovered with the voter that missed the write. `perch recover` is killed after "Committing", before any client is served.
The voter with the write returns, and the command is run again. All nodes then read the old value with no warning, in 4 runs of 4. Only `data/DISPLACED` listed the write. `perch backup folder` lost it too.

**Cause.** A plan ends with a no-op and the founders' Joins, its *opening*. The first attempt's opening lay in the write's slot, and had the higher ballot.

**Fix.** A sealed node leaves the openings at the end of its log out of its tail, if every voter that could have started them is a founder (`recovery/opening.go`).
Those are all voters or, if the folder committed the opening itself, the voters among that attempt's founders. A backup from folders leaves out every opening that is not known to be chosen.

That is safe only if a chosen opening is known to one of those voters. So a voter now saves its start before any node hears of it, and a founder that is no voter never starts first.
The tails change and the plan's rule does not, so commands of two releases still make one plan for one attempt.

`perch recover` and `perch status` now name each node that lists displaced writes.

**Cost.** One more sync in each recovery.

**What stays.** In two cases the write is still displaced, and reported. Both are within the risk that the command states.
- The first attempt started. It may then have served.
- A voter that may have started it is absent. To drop the opening then could strand two good disks with different logs.

A third, in which the first plan took over an unacknowledged entry for the write's slot, [was mended later](killed-recovery-ranks-a-proposal-over-a-write.md).

**Rejected.** To append the write after the opening: the Joins end its origin's session, and [the last such rescue](failed-recovery-on-an-old-disk.md) kept two holes through four readings.

**Tests.** `sim/opening_test.go`, with six mutants.
