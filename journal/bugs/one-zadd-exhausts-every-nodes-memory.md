# One ZADD exhausted every node's memory

Status: fixed.

Found by a test of the bounds on memory by someone who did not write them.

**How it showed.** A `ZADD` of 3.8 MiB had two members of 1 MB, and 2,800 short ones that each sorted just before one of them. Nodes of 512 MiB passed 1,536 MiB, and again at each restart.

**Cause.** Each short member split the huge one's leaf. The split copied the megabyte to a new page, left the short member holding the old buffer, and charged for neither.

**Fix.** A huge item now takes the buffer with it, at any level. The pages and charges at level 0 are as before. From feature level 1, moving a huge item within its leaf and copying a page with long bounds are charged, so such a command is refused as too much work. Estimates allow for both.

**Tests.** `kv.TestEveryCommandPaysForWhatItAllocatesAndKeeps` gives every row of the command table such members. Before the fix, a `ZADD` allocated 65 MB for a charge of 3.7 million. It also found that `SPOP` and `SRANDMEMBER` with a count were estimated too low beside huge members, which is mended.
`TestSplittingBesideAHugeMemberTakesLittleMemoryAtAnyLevel` pins the charge of level 0.

**Cost.** Hundreds of members that all land beside one of 1 MB must be sent in several commands. At level 0, long bounds still cost uncharged time and garbage, but pin nothing.
