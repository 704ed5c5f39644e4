# Where writes are slow, `BLMOVE` got `UNKNOWN` though nothing had failed

Status: fixed.

Found by a tester of [the fix that caused it](one-blmove-moves-two-jobs.md).

**How it showed.** With writes of 460 ms, go-redis's `BLMove` got `UNKNOWN` if its job came about 4 s into the wait: 7 of 100 calls. The job had moved.

**Cause.** An attempt could begin until 400 ms before the moment at which it is given up. That was a constant, and a write may take longer.

**Fix.** A connection allows twice what its last attempt took, from 400 ms to 1.5 s. One that has made none allows 1.5 s. With less left, the move outwaits the time-out as before.

**Rejected.** To allow 1.5 s always is simpler. But every job that comes 3 to 5 s into a wait would then be held until 5.1 s, also where writes take a millisecond.

**Cost.** Such a job waits for up to 1.5 s with writes of 460 ms, and 2.1 s at most, in place of 1 s. Writes of over 1.5 s still get `UNKNOWN` there.

**Test.** `server.TestALoneMoveIsNotGivenUpWhereWritesAreMerelySlow`, at a node and an edge, with a mutant.
