# Lopsided links pass for a bad clock

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found on [geographies drawn at random](../stop-times-from-releases.md). 4277865 has it too. No answer is wrong.

**How it showed.** A node checks the operator's promise by timing exchanges with the voters, and half the difference of a link's two ways looks like an offset.
The check excuses 2 ms and a twentieth of the round trip, which is a link that divides 45 to 55. Beyond that and the bound, a node distrusted its clock.
Its reads then wait for a write from when they receive it. With a bound of 1 ms and links that divide up to 42 to 58, eight of twenty geographies had such a node,
and the p99 of reads of one busy key was 127 to 260 ms.

**The fix.** [A third voter gives a second route](../clock-witnesses.md), which clears a link that divides up to 40 to 60. `sim.TestGoodClocksAreTrustedOnVeryLopsidedLinks` now passes.

**What is left** is a region whose links all lean alike. On `random-85` every way to `c` is 21 to 29 ms slower than the way back. That was one geography of 110, and it is commoner with three voters.
In each of 12 seeds the write p99 was 426 to 451 ms, where 351 are allowed.

Those exchanges are the ones of nearly even links, and a clock at `c` that is 13 ms ahead. A node that is right in both worlds must keep 13 ms between one node's stop time and another's release, so some reads wait that long.
Only the operator knows which world it is, and says so with a larger bound. The node's warning names this cause.

**Test.** `sim.TestLinksThatAllLeanAlikeNeedALargerClockBound` holds the bound.
