# A pause that the host hides from the clock outlasts a lease

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by a review of the manual, which states it as an assumption. It was shown in the simulator, and not on a real host.

**How it shows.** A node's machine is stopped together with its clocks, as when it is restored from an image of its memory. The others let its lease run out, and acknowledge a write. The node goes on, and answers with the old value for what is left of its lease.

**Cause.** A lease is a time on the node's own clock.

**What was considered.** Nothing was built. Such a node sees exactly what it would have seen without the pause, so only a message could tell it, and a local read waits for none. That argument has had no second reader.

**Test.** `sim.TestAPauseThatTheHostHidesGivesOldReadsOnlyForTheRestOfALease` holds the bound.
