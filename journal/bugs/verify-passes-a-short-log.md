# `perch verify` could pass a voter whose log lacked the last entries

Status: fixed.

Found by the developers, when they repeated the tests beside load.

**How it showed.** We cut the runs of `TestEachBugBreaksItsPromise` to 50 ms. A fake node whose log ends at entry 5 then passed in 17 runs of 40. No real node is known to have had such a log.

**The cause.** Each voter's log was held only against what any voter had shown before that read began. If its last read came first, nothing was held against the entries that the others showed next.

**The fix.** Once all logs have been read to their ends, each voter must show the newest entry once more.

**The test.** `TestALogThatLacksOnlyTheLastEntriesBreaksPromise2` failed 19 times of 20 without the fix.

**The cost.** One more read at each voter.
