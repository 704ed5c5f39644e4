# Under a wrong clock, the simulator excuses a missed `DEL`

Status: fixed.

Found by [a review of changed tests](../runs/testing-changed-tests-and-transport.md).

**How it showed.** The manual says that horizons hide no acknowledged write, whatever the clocks. The simulator held a read to that only if it showed a value from before a plain `SET`. It excused a missed `DEL`, `MSET` or `INCR`, and a null.

**Cause.** It looked for the read's value among the commands.

**Fix.** It goes by positions in the final log (`sim/acknowledged.go`). A read of an unstamped key must show the data as of the last write that was acknowledged before it began, on any key, or as of a later one. Otherwise it has no excuse.

**Rejected.** To move the read's start back only as far as that acknowledgement is simpler, but would fail two reads that disagree about a write in flight, which the manual admits.

**What stays.** A key counts as stamped from its first write with a stop time, since the stream does not say which entries had one. `lookout` checks each slot by itself.

**Test.** `sim.TestNoClockExcusesAMissedAcknowledgement`.
