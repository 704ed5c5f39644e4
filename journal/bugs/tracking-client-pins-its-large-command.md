# A tracking client pinned its last large command

Status: fixed.

Found by a test of the node's limits by someone who did not write them.

**How it showed.** 473 idle connections with `CLIENT TRACKING ON` had each sent one `EXISTS` of 3 MiB. A node with `--memory 512MiB` held 1,530 MiB.

**The cause.** `listening.tracked` pointed into the grown input buffer until the next command, although that buffer had been refunded.

**The fix.** `forgetBatch` drops it with the other references to the input. [The node's other leftovers](node-keeps-each-connections-last-write.md) went with it.

**The test.** The two tracked rows of `server.TestAnIdleConnectionKeepsNothingOfItsCommands` failed before.

**The cost.** None.
