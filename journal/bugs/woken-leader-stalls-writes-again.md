# A leader that woke got its lease back while far behind

Status: fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
A leader paused for 3 s under heavy writes. When it woke, all writes stalled a second time, for up to 2.5 s.

## The cause
For some seconds after a takeover, every holder was excused the time of a slow start, even one that was barred. The woken node passed its probation while seconds behind, and every write waited for it.
A new ballot also starts the measure of lag afresh, which hid the lag of any node that was behind already.

## The fix
Only a holder that is admitted gets that excuse. One that is barred stays so while it lacks slots that were chosen before the present leader began (`lags` in `replica/watch.go`).

## The tests
`TestAWokenLeaderIsNotOwedUntilItHasCaughtUp` and `TestATakeoverReadmitsNoHolderThatIsFarBehind` in `internal/lab/sim` failed before.
On real processes the node was readmitted 0.06 s behind, and the others' longest stall was 139 ms, in one run.

## The cost
The woken node forwards its reads for as long as it takes to catch up.

**Second reading.** Two mutants were added, which treat a barred holder as an admitted one. `TestATakeoverReadmitsNoHolderThatIsFarBehind` still passes if only the comparison with `chosenBefore` is removed,
because the holder is still on probation. `TestATakeoverReadmitsNoPardonedHolderThatIsBehind` holds that guard, with the mutant `stalls/lag_from_before_the_ballot`. `TestMovingTheLeaderUnderLoadFailsNoWrite` is new, and passes.
