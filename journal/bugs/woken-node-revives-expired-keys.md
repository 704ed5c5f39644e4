# Nodes that woke from a pause showed and revived expired keys

Status: fixed.

Found by a test of the core on real processes, by someone who did not write it.

**How it showed.** All voters were paused for 9 s. Commands that were sent 6 s after a key's deadline then found it, and `PERSIST` kept it for ever.

**Cause.** A node that has just woken doubts the time, so its commands have no date. They went by the state's clock, which stood at the last write before the pause.

**Fix.** A node in doubt refuses a command that names a key which is overdue by its best guess. A write gets `TRYAGAIN`, and a read or scan `NOLEASE`. A plain `SET` goes on, since it looks at no old value.

Dating such commands by the last sure time and the monotonic clock would refuse nothing. But a node that had slept through a correction of the voters' clocks would then end keys early.

**Tests.** `sim.TestWokenNodesFindNoKeyThatEndedMeanwhile` and `server.TestANodeInDoubtShowsNoKeyThatSeemsOverdue`.

**Cost.** While the clocks disagree, such keys and the scans that meet them are refused. A node whose guess is ahead refuses some live keys too.

**Limits.** The node judges by the keys that it has applied and that the command declares. From feature level 3, [the log judges the others](woken-node-revives-a-key-it-has-not-applied.md).
