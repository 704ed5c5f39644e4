# A write that stated tick n took effect after `LASTTICK` had said n + 30

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** A client waited for tick n + 30, found its key absent, and could conclude that its `ONCE` write would never happen. The key then appeared. The window was one write's latency.

**Cause.** A node published a tick when it was chosen. Writes in earlier slots had been admitted under the old tick, and might not be released yet. Releasing in log order does not mend that by itself.

**Fix.** A node publishes a tick when it is settled, so after every earlier slot is released. An older tick is always safe for its other use, the dating of input.

**Tests.** `sim.TestNoWriteTakesEffectAfterLastTickHasRuledItOut` fails under the mutant `R16/last_tick_is_settled`. The demonstration is quiet.

**Cost.** `LASTTICK` is later by about one write, and stands still while writes do.

**Second reading.** The tick is published in two places: when it is settled, and from the saved state at a start or after a snapshot, which holds settled slots only. No way round that was found.
