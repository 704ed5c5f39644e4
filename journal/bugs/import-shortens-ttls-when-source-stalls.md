# An import shortened lifetimes by as long as its source stalled

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** After a stall of 20 s, 200 keys ended 20 s early, and 200 more were already gone.

**Cause.** `PTTL` was counted from before the question was sent, and the source had measured it after the stall.

**Fix.** A lifetime counts from the answer (`movein/lifetime.go`), so a delay can only lengthen it. A read of lifetimes that took over 1.5 s is done again, up to four times in all. `--compare` takes each lifetime as the interval between its question and its answer.

**Cost.** A key ends later than at its source, by the time that the answer and the write were on their way.

**Tests.** `compat.TestASourceThatStallsShortensNoLifetime` and `compat.TestMovingInUnderFaults`.
