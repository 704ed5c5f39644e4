# With one voter of three down, a restart of another stopped the cluster

Status: partly fixed.

**How it showed.** On real processes. One voter was dead, or up with an empty disk. A second was stopped cleanly and started again. Nothing was served until the third came back with its data, or an operator ran `perch recover`. No answer was wrong.

**Cause.** A restart from disks must hear every voter (R14), because nothing showed that the second voter's disk was not an old copy.

**Fix.** R22, in `replica/heirs.go`. A voter whose clean stop leaves no majority seals its disk last of all, and names one running process as its voucher. A process that starts from that disk promises and accepts in the
stopped one's place, but only beside the voucher, until it has joined. No message has to arrive at the stop, and the voucher remembers nothing. [protocol.md](../docs/protocol.md#coming-back-from-a-clean-stop) has the argument.

On real processes on one machine, writes resumed 2.8 s after the start, whether the stopped voter had led or followed.

**What it does not cover.** A crash, a stop of over 20 s, a voucher that restarts meanwhile, and a voter that dies only after the clean stop. The cluster then waits as before, and `perch recover` loses nothing from good disks.
[guarantees.md](../docs/guarantees.md#a-restart-while-a-voter-is-down) has the arguments.
They show that some limit is needed, but not that it must be 20 s, so a reboot is still an open case: `TestRebootBesideADeadVoterGoesOn` is expected to fail. A span of minutes was considered and not built,
because the waits under "Cost" would grow to match, and they fall in an outage. Taking a long-silent voter out of the voters automatically would cover crashes too, and has not been tried.

**Why a seal lapses.** Voter a seals its disk and names b, which is then cut off. An operator recovers a and c, and they take writes. Then a is put back to a copy from its stop, and meets b. With one old disk, the two would revive the old era.
In the simulator the log forks in just that way, both if the seal never lapses and if the recovery does not wait for it. The span is thus also the time for which such a recovery waits.
It is 20 s, which is 24 s with the worst slew, so that one run of `perch recover` outlasts it.

**A clean stop of all running voters cannot be made safe.** Say that a and b seal their disks together while c is down, and that a later start needs both seals. Then a and c are started and recovered, and take writes while b stays off.
Then c goes down, a is put back to its sealed copy, and b is started. The two see exactly what they would have seen after the planned stop, and only one disk is old. No process has run throughout, so no clock that Perch trusts
can make the seals lapse. The only way out is never to recover from a sealed disk, which would strand two good disks of three. Remove the dead voter before a full stop.

**Rejected.**
- Any running voter may vouch. Two copies of the disk then each make a majority with another voter, and the log forks in the simulator. So it must be one, named at the stop.
- Sealing at every clean stop. That would sometimes help when a voter dies during the stop, but any recovery after an ordinary stop might then have to wait.
- Two whole disks could restart beside an empty third. But one empty and one old disk of three would then lose writes unnoticed, where the cluster now waits.

**A first draft made recoveries wait for no reason.** Seeds 247 and 290 of `TestCleanStopSeeds` needed a recovery in which the voucher itself took part. An order to recover now ends the voucher's seals at once: `TestR22RecoveryWithTheVoucherDoesNotWait`.

**Cost.** A recovery from a sealed disk, whose voucher is not heard, waits until 24 s after that node's start. That includes the case that all voters were stopped one by one, and the last one stopped does not come back.
A recovery or a restart also waits that long if the voucher crashed, or came back on another disk. On real processes, both served 26.9 s after the start, which leaves `perch recover` 3 s of its patience.
After a clean stop of the voucher, both took 3.8 s.
On real processes such a recovery took 24.9 s, and one with the voucher present took 0.2 s.
A stop that no other voter answers takes up to 2 s longer. The vote on disk, reports and promises have new fields. They are part of peer format 8 and disk format 5.

**Tests.** `TestCleanRestartBesideADeadVoterGoesOn` was expected to fail, and now passes. The `TestR22` scenarios restart 3 to 7 voters in turn, and hold the guards, which have mutants. `TestCleanStopSeeds`, `TestCleanStopsAmidRecoveries` and `TestSealedTwinSeeds` play random faults, and the
usual random faults now include such stops, with copies of sealed disks put back. `TestCleanRestartBesideADeadVoter` in internal/node uses real processes and SIGTERM, of a leader and of a follower.

**Second reading.** It found two forks, both from taking another process under the voucher's name as proof that the voucher was dead. In both, the voucher is only cut off, and later meets a copy of the sealed disk within its 20 s.
- An empty machine answered under that name for a moment. That took the seal off, and a recovery went on at once: `TestR22TwinOfTheVoucherDoesNotFreeADiskForARecovery`.
- A machine with a copy of the voucher's disk took part in a restart, which did not look at seals: `TestR22TwinOfTheVoucherDoesNotFreeADiskForARestart`.

Each forked in 4 of 4 seeds. Now a sealed disk counts in neither until its seal has ended, and only the voucher's own disk can say that the voucher has stopped. `TestSealedCopiesAfterAnOutage` plays recoveries and put-back seals at random.
Its seed 1409 stalled after an interrupted recovery, until the script ran the command again as the nodes advised.
By argument, two cases remain. Both need a copy of the running voucher's disk, and guarantees.md now says that such a copy counts as old. One is a forced recovery on that copy. The other is a restart in which the sealed voter has
an old disk too, so that most disks are bad.

The simulator's operator gave its order to recover only once, and it lapsed before the seal did. That stalled `TestR22OperatorOutlastsASeal`. The operator now waits for seals first, for 27 s at most.
Reading found nothing wrong in the real node's stop, in heirs of several voters, in leases, or in changes of members. The seal is the last save, in the same ordered queue as the others, and is issued after the peers' connections are closed.
