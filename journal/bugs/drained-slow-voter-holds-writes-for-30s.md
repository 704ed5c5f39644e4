# Writes wait for a drained slow voter for another 30 s

Status: open.

Found by a tester of horizons.

**How it shows.** One voter's links turned 150 ms slower, and it was drained. Writes at the other two still took 490 ms for about 28 s, and then 170.

**Cause.** `votesHeard` in `replica/stamping` counts the drained voter as the spare vote. `Turn.Offer` goes on offering the long horizon that results for `offerMemory`.

**Test.** `sim.TestWritesDoNotWaitForADrainedSlowVoter` is expected to fail.
