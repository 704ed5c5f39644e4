# Lopsided links delay the replies to writes

Status: open. It is the price of [a fix for stale reads](unseen-bad-clock-gives-stale-reads.md), and we keep that.

Found by the simulator's test of random geographies.

**How it shows.** On `random-9`, with right clocks and a bound of 1 ms, write p99 is 87 ms over the floor. The target is 80. Eight other geographies meet it.

**Cause.** A link that is slower one way makes a clock seem slow, and replies wait for that clock.

**What is left to try.** The planner could count this wait, and turn notices on. An earlier stop time would make reads wait.

**Test.** `sim.TestATightBoundServesAVeryLopsidedGeography` is expected to fail. Another test holds it to 90 ms.
