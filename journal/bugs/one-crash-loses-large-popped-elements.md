# One node's crash lost elements that were popped through the edge

Status: fixed.

Found by a test of the known limits by someone who did not write the code.

**How it showed.** Twenty consumers popped elements of 100 kB through an edge, and a follower was killed. 19 of 1,800 elements were lost, each with `REPLYLOST`.

**The cause.** A write ran even if the memory for long replies was full, and only its first copy got the reply. That memory is full under any steady flow of large pops, since an acknowledged reply still counts a quarter.

**The fix.** From feature level 1, a `ONCE` write that changes a key always keeps its reply. If the memory for long replies is full, it borrows from that for tokens, which is seven times larger. A session gets all of that back when its floor passes.
If there is no room there either, the write's changes are dropped before they take effect, and it gets `OOM`. A borrower must leave 256 times what it takes, up to an eighth of the memory, so writes with short replies go on.
The rule goes by what the write did, and not by its name. Saved records keep their format. Level 0 is as it was.

**The test.** `kv.TestASessionKeepsWhatItHasTakenUntilItsFloorPasses` and `TestAWriteWhoseReplyCannotBeKeptTakesNothing` fail without the rule, as their mutants show. `TestAtLevelZeroAWriteRunsThoughItsReplyCannotBeKept` holds the old one.

**The cost.** Such replies are now always saved, and stay on disk for a token's lifetime. Large pops under tokens of the application's own get `OOM` once a lifetime's worth fills the user's share, where they used to run.
