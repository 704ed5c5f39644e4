# Lopsided links delay the replies to writes

Status: fixed.

Found by the simulator's test of random geographies, after [a fix for stale reads](unseen-bad-clock-gives-stale-reads.md).

**How it showed.** On `random-9`, with right clocks and a bound of 1 ms, write p99 was 87 ms over the floor. The target is 80.

**Cause.** A link that is slower one way makes a clock seem slow, and replies wait for that clock. The planner left that wait out, and so saw no need for notices.

**Fix.** It takes the longest such wait out of what writes can afford, when it judges notices.

**Test.** `sim.TestATightBoundServesAVeryLopsidedGeography` was expected to fail, and now passes 12 trials of 12. Write p99 fell from 355 to 281 ms.

**Cost.** More lopsided networks pay for notices. Replies still wait, so a cluster that cannot have notices gains nothing.
