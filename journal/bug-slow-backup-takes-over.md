# A backup that has just turned slow still takes over

Status: open.

**How it showed.** In run T1 of [the sixth check from outside](outside-check-6.md), the links of one voter of five became 400 ms slower each way, and the leader paused about half a second later.
Writes resumed at the three healthy voters after 1,170, 1,196 and 2,151 ms. Promise 5 allows 1 s.

**The cause, as far as the nodes' logs show it.** The slow voter was the next leader. Every other voter had just found it silent, and was no longer renewing its lease.
The healthy voters followed its ballot all the same, 0.2 s after the pause. They replaced it only a second later, when their probes were overdue.
`backupHasStopped` passes over a backup only while it is silent, and we think that its first late messages had ended that.

**When it happens.** In the simulator we slowed the first backup at 13 times, from 0 to 3 s before the pause, with one trial each.
With 200 or 300 ms between the two, writes resumed after 2.1 s on `kestrel`, and after 2.4 and 1.6 s on `wide`. The other trials took at most 816 ms.
5f1066c does the same, so the bug is not new. It is a relative of [the backup that stops as it takes over](bug-takeover-with-a-second-sick-voter.md). No answer was wrong.

**The test.** `TestLeaderPausesJustAfterItsBackupTurnedSlow` in `internal/sim` is expected to fail. It does so in four seeds of six.

**No fix was tried.** Voters might pass over a backup whose lease they have just stopped renewing. That changes who leads after every cut, so it needs the long searches and a second reading.
