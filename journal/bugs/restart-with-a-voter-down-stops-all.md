# With one voter of three down, a restart of another stops the cluster

Status: fixed. (It is an assumption now, and the behaviour is the same.)

Nothing was changed: it is closed because **after a crash no system can avoid it**. For a clean stop, one design failed and another was not built, for its cost. The silent voter may hold a write's last copy, and the others cannot tell, so the wait is now an assumption and not a bug.
`TestCleanRestartBesideADeadVoterWaitsAndSaysWhy` has taken the place of the test that was expected to fail. It demands that both nodes refuse, name the voter that they wait for, and point to `perch recover`, which then loses nothing.

Found by the review that listed the bugs of 580e070.

**How it showed.** On real processes. One voter was dead, or up with an empty disk. A second was stopped cleanly and started again. Nothing was served until the third came back with its data, or an operator ran `perch recover`. No answer was wrong.

**Cause.** A restart from disks must hear every voter (R14). The two would see exactly the same if the third were only cut off, had acknowledged a write with the second alone, and the second had then been rolled back.
That is one bad disk, so the write must survive. After a crash, therefore, no fix can let the two go on.

A clean stop changes nothing, if only the disk tells of it. In history X, b stops cleanly and starts again, beside a, with c dead. In history Y that stop came earlier and b's disk was copied. b then ran on with c,
took a write while a was cut off, and now starts on the copy, with c cut off. a and b see the same in both. Only a bound on the time between the stop and the start could tell them apart, and that was tried.

**Tried, and taken out.** Commits b38a11e and 6509f18 let a clean stop avoid the wait. A voter whose stop left no majority *sealed* its disk last of all, and named one running process as its *voucher*.
For 20 s, a process that started from that disk could vote in the stopped one's place, but only beside the voucher. A sealed disk counted in no recovery or restart until those 20 s were surely over.
On real processes, writes resumed 2.8 s after the start. The price was that some recoveries and restarts took 27 s. The rule passed its random faults, and was never released.

**Second reading.** It found two forks, both from taking another process under the voucher's name as proof that the voucher was dead. Those were mended. Two more were left, by argument.

**Third reading.** Those two are real. In both, a bare majority runs, and the voucher is cut off and taken for dead. Another machine is started under its name, on a copy of its disk that lacks nothing.

| History | Old disks with 3, 5 and 7 voters | Names with a second process |
|---|---|---|
| One voter stops cleanly. The copy and the voters that were down are recovered by force, and take a write. The stopped voter then starts on its own disk, and meets the voucher. | None | One |
| All of the bare majority but the voucher stop cleanly, and start on copies from just before. With the voucher's copy, all voters restart and take a write. The sealed disks are then put back, and meet the voucher. | 1, 2 and 3 | One |

With the rule, each forked the log in 4 of 4 seeds at each size. Neither did so with a crash in place of the clean stop, or at 9c4e987. Both are within what that release assumes, and the second needs no `perch recover`.

The cause is that the side which goes on sees no seal, so it cannot know that it should wait. The voucher could note on its own disk that it has been named, but a copy from a moment earlier would lack the note.
Every recovery and every restart after a crash could wait out a seal, but that adds 24 s to each such outage, to spare one planned restart. Neither was built. The rule bought only availability, so it was taken out whole.

**Other ways that fail.**
- Any running voter may vouch. Two copies of the disk then each make a majority with another voter, and the log forked in the simulator.
- A seal never lapses. A copy of the sealed disk and a voucher that was cut off then revive the log from before a recovery. That forked too.
- All running voters seal their disks together. No process then runs throughout, so no clock that Perch trusts can make the seals lapse.

**Rejected.** Two whole disks could restart beside an empty third. But one empty and one old disk of three would then lose writes unnoticed, where the cluster now waits.

**Meanwhile.** `perch status` says `do not restart it` beside each voter whose stop would strand the cluster, and such a voter logs an error if it is stopped anyway.
[The guide](../../docs/operations.md#before-you-restart-another-voter) says what to do first. A cluster that waits names the voter, and `perch recover` loses nothing from good disks.

**Tests.** `TestVoterWhoseStopWouldStrandTheClusterSaysSo` holds the warning, and follows its advice.
`TestR13StoppedVoterDoesNotUndoARecovery` and `TestR13StoppedVoterDoesNotUndoARestart` play the two histories, and any new attempt must pass them.
The attempt's own scenarios and mutants went with it, and so did the simulated operator's wait for seals. Its random faults stay, in `internal/lab/sim/clean_stop_test.go`, with the seeds that once failed.
