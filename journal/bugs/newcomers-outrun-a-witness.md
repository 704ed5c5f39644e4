# Nodes that start end keys before a witness with the same wrong clock has spoken

Status: fixed, for errors of over a minute. Smaller ones are part of [what a start cannot tell](clocks-that-start-hours-ahead-end-keys.md).

Found by [the seeded search over clocks and starts](start-goes-by-a-wrong-clock.md), in 2 of 1,200 runs.

**How it showed.** Some voters started 21 hours ahead, just as the clocks of the others stepped as far. A hold began within half a second, but a write had deleted a key by then.

**Cause.** A newcomer waited for a witness only if some voter's clock differed. A witness that follows the same bad time server has no such clock.

**Fix.** A newcomer with peers also waits those 3 s if a key falls due in a gap of over a minute (`Gap.IsWorthAWitness`).

**Cost.** After an outage of over a minute in which a key has expired, no TTL is set for 3 s more. A node that restarts in a cluster without writes for a minute refuses them for up to 3 s, until its state is saved. A sole node does not wait.

**Test.** `sim.TestR41AWitnessWithTheSameWrongClockComesFirst`, with a mutant.
