# With one voter of three down, a restart of another stops the cluster

Status: open.

**How it showed.** On real processes. One voter was dead, or up with an empty disk. A second was stopped cleanly and started again. Nothing was served until the third came back with its data, or an operator ran `perch recover`. No answer was wrong.

**Cause.** A restart from disks must hear every voter (R14). The two would see exactly the same if the third were only cut off, had acknowledged a write with the second alone, and the second had then been rolled back.
That is one bad disk, so the write must survive. After a crash, therefore, no fix can let the two go on.

**Not tried yet.** A clean stop could avoid it. The voter would tell a running one its last ballot and slot, and that one would vouch for a disk that matches.

**Rejected.** Two whole disks could restart beside an empty third. But one empty and one old disk of three would then lose writes unnoticed, where the cluster now waits.

**Meanwhile.** `perch status` says `do not restart it` beside each voter whose stop would strand the cluster, and such a voter logs an error if it is stopped anyway.
[The guide](../docs/operations.md#before-you-restart-another-voter) says what to do first. A cluster that waits names the voter, and `perch recover` loses nothing from good disks.

**Tests.** `TestCleanRestartBesideADeadVoterGoesOn` in internal/sim is expected to fail. `TestVoterWhoseStopWouldStrandTheClusterSaysSo` holds the warning, and follows its advice.
