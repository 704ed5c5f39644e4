# Large values that were read often were never evicted

Status: fixed.

Found by a tester of the limits on memory, on real processes.

**How it showed.** Clients read the first bytes of 1,200 values of 1 MB, 100,000 times a second. A node of 512 MiB reached 1,384 MiB, and was still growing.

**Cause.** A sweep of 256 steps took an entry that had been read only after it had spared 128. But each piece of a large value took a step too, and a megabyte has 500 pieces.
So a sweep met few entries and spared them all, and reads flagged each again before the hand came back. Pinned entries can use up the steps in the same way.

**Fix.** Pieces have a slab of their own, which no hand passes. And a sweep spares nothing once the table is over its limit by more than the evictor's slack, which is a 64th of it and 8 MiB at most (`Table.chances`).
An eviction that finds nothing in one shard goes on to the next. Chance can empty a shard of large values, and four draws of that shard in a row left the table over its limit in one run of the test in four.
The node now peaks at 442 MiB.

**Tests.** `table.TestNoReadsKeepATableOverItsLimit` and `TestATableOverItsLimitSparesNothingAmongPins`, each with a mutant.

**Cost.** Up to one more page of 16 KiB for each shard. A table that is past its slack may evict a hot key, which is then read from disk once.

**What failed.** The first try ended the sparing once half of a sweep's steps had freed nothing. The hand often passes that many entries that only seem pinned, and the hot set's test then had 3,016 misses where it allows 200.
To spare nothing at the first byte over the limit would make every writer's eviction blind, since writers evict only then.
