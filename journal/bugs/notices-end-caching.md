# Notices ended caching at a node whose clock was ahead

Status: fixed.

Found by playing 600 trials of `sim.TestR25TheLeaderStopsWhileEveryKeyIsLent/paused/kestrel`, of which 13 failed. No answer was wrong.

**How it showed.** With no fault, and clocks nearly 50 ms apart, one node's caches stopped answering after a few seconds.

**Cause.** The planner had turned notices on (R30), to spare reads some waiting. Stop times then came under 20 ms after that node's receipt, so it lent nothing.

**Fix.** A node says in its reports whether it lends. The planner asks for notices only if every such node would have them a whole term before their stop times. Earlier releases ignore the flag.

**Tests.** `sim.TestR25NoticesLeaveCachesTheirRoom` had no hit at that node before. The 13 trials pass.

**Cost.** A cluster with caches and a wide clock bound mostly gets no notices, even for regional prefixes.
