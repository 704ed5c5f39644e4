# Writes resume after over 1 s at a node that distrusts its clock

Status: open.

Found by a tester of takeovers.

**How it shows.** With round trips of 300 ms and a paused leader, the voters resumed after about 890 ms. A reader with a wrong clock needed 1,022 to 1,061, in 10 pauses of 10.

**Cause.** A new leader sets stop times at once. A node without a bound cannot tell that one has passed (`stopWait` in `protocol/release`), so it waits a further trip for a peer's word.

**Test.** `sim.TestANodeWithoutAClockBoundResumesWithinASecond` is expected to fail. About half of its seeds miss the limit, by some 20 ms.
