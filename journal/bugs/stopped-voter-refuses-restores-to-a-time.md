# A restore to a time in the half minute after a node stops is refused

Status: open.

Found by a test of the backups' fixes on real processes, by someone who did not write them.

**How it showed.** One voter of three was stopped, and all clocks were right. `--time` was refused for the next 25 s, with a choice of positions about 0.7 s apart.

**Cause.** The keeper cannot tell a stopped node from a paused one, which [dates writes late when it wakes](restore-to-a-time-drops-writes-after-a-pause.md). It records that possible lateness on its receipts.

**Why it is open.** Counting the lateness only once the node is heard again would end the refusals. But its write may reach a segment before that, and a wrong restore is worse. A full fix has each write say how late its date may be, which changes the log's format.

**Test.** `clocks.TestAStoppedVoterAddsNoSkew` is expected to fail.
