# A used ONCE token did not stop a FENCE

Status: fixed.

Found by the review that listed the bugs of 580e070.

This is the first of the three faults of `small-admitted`.

**How it showed.** `ONCE t FENCE 0 0` and then `ONCE t FENCE 0 1` both replied 1, and left the lane at 2.

**Cause.** A lane advanced when the command was ordered. Whether its token has been used is known only later, when it runs.

**Fix.** A lane advances when the command runs, behind the check of the token. The commands on one lane share a tie, so they run in log order on every node.
Entries of earlier releases still advance the lane, since they must replay as they first ran.

We did not refuse `ONCE` before `FENCE`. The Go client sends it so, and an import that repeats a `FENCE` after a lost reply needs the token to tell its own advance from another run's.

**Tests.** `TestAUsedTokenAdvancesNoFence` fails without the fix, and `TestOneLogHasOneResult` without the tie. `TestDataFoldersOf580e070Open` replays such an entry of 580e070.
The mutant `R16/refused_copy_advances_no_fence` now patches `callOnce`, since the line that it patched is gone. Its test is the same.

**Cost.** A new form of log entry, which is part of disk format 4. The writes of one import run in log order, whatever their keys.

**Second reading.** Fences under used tokens replayed as 580e070 ran them, in random logs and across upgrades of real clusters. One guard had no test: an old entry that was both a repeat and too old must
not advance its lane. `TestARefusedCopyOfAnEarlierReleaseAdvancesNoFence` and its mutant now hold it.
