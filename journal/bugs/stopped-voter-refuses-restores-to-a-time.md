# A restore to a time in the half minute after a node stopped was refused

Status: fixed, from feature level 4.

Found by a test of the backups' fixes on real processes, by someone who did not write them.

**How it showed.** One voter of three was stopped, and all clocks were right. `--time` was refused for the next 25 s, with a choice of positions about 0.7 s apart.

**Cause.** The voter on duty cannot tell a stopped node from a paused one, which [dates writes late when it wakes](restore-to-a-time-drops-writes-after-a-pause.md). It recorded that possible lateness on its receipts, for all writes. After its own restart it had measured nothing.

**Fix.** Only a write's own node knows how it dated it. So that node says how far the date may be from the voters' time, in five bytes, and only if it is further than half a round trip. A restore goes by that, and no longer by the receipts.

| under writes at every node, on simulated time | times refused, by receipts | by the writes |
|---|---|---|
| a reader stops | 79 of 146 | 0 of 147 |
| the leader loses power | 66 of 82 | 0 of 82 |
| the voter on duty restarts | 110 of 183 | 0 of 185 |
| a reader's clock is 150 ms slow | not run | 23 of 138 |

**Not chosen.** Counting the lateness only once the node is heard again: its write may reach a segment before that. Bounding it by the doubt that writes already carry: that leaves the restart of the voter on duty.
Correcting the date: a user who reads a bad write's `time` in the log, and asks for just before it, would keep that write.

**What failed.** A write that waits is dated again. Holding its new date back by what the clock had gained broke the rule that no command goes by an earlier time than `TIME` has told. It states its skew again instead.

**Still refused.** Times near a write with no date or a stated skew; and those in log from before `perch upgrade`, or from the two segments around it.

**Tests.** `rebuild.TestNoTimeNearAStopIsRefused`, which fails with `-skip-upgrade`, and `TestNoMisdatedWriteSpoilsARestore`. `clocks.TestAWriteStatesHowFarItsDateMayBeOffAndNoMore` replaces the test that was expected to fail.
