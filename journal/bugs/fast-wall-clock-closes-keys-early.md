# With time daemons, a far leader's fast wall clock ends keys too early

Status: fixed.

Found by a reader of the code, and shown in the simulator.

**How it showed.** Voters were 400 ms apart, and the leader's wall clock was 240 ms ahead, while its daemon knew the true time. A key ended 225 ms before its deadline. Only 125 ms is allowed for that, since a wrong clock at the write's origin may cost as much again.

**Cause.** A closing that is ordered ahead went by the leader's best guess at the time, and every other end of a key by the early estimate. With `max_clock_offset` such a leader orders no closing ahead, but a daemon keeps its bound.

**Fix.** `dateOfStop` uses the early estimate. Alone, that would lag where the voters are over 250 ms apart, and reads of due keys would wait. So the clock bound raises it, as far as that proves the time to have passed.

**Test.** `sim.TestAFarLeadersFastWallClockClosesNoKeyEarly`.
