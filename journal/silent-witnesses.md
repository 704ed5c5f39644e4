# Three losses that we choose to risk

A review of 0.11's known faults found a fix in sight for each of these. Each would make something depend on a part that may be absent, so all three stay. None can happen while disks, backups and addresses are as [the guarantees](../docs/guarantees.md#what-no-system-can-avoid) assume.

## The backups do not always stop a restart from old disks

A restart waits 5 s for their location, and ignores a heartbeat of another era. The fix would hold every restart until the location answers.

A power cut that stops all voters is likely to stop a nearby file server too, or the DNS that names a bucket. Promise 1 covers that cut, and the cluster must come back by itself. A rollback of most disks is outside every promise, and is an operator's act.
So the fix would turn a common fault into an outage, to guard against a rare one that it could still miss by `log_every`. The way past would be `perch recover`, which operators would learn to run without thought.

An era's tag has no order, so such a heartbeat may be from before a recovery whose loss was accepted. To heed it would refuse that cluster's next restart.
[A reader](bugs/rollback-of-the-voters-loses-a-readers-write.md), an edge and a Go client remain as witnesses, and no restart waits for them either.

## A long outage of the backups leaves a gap

Once every voter's disk is nearly full, the log that the location lacks [is dropped](bugs/long-outage-of-the-backups-leaves-a-gap.md). The fix would refuse writes instead.

The gap loses no data: every write is on the replicas, and the next full backup has it. Only the points inside the outage cannot be restored. To refuse would let an expired password of a bucket stop all writes in every region, bans included.
An alert comes first, and an operator who prefers the stop can stop the writers. A setting for it would be off by default, and so no fix.

## An edge that starts beside only a copy of its cluster uses the copy

The fix would keep the log's id in a file, or take it from a flag.

An edge has no disk, so that it can run beside any application and be replaced at will. A file would be missing at a first start and in every new container, which are the usual starts. A flag would be wrong after each restore, and would then stop every edge that restarts.
The case also needs the cluster to be down, and a copy with its name and keys to answer at its addresses. That is just what a move to a restored cluster looks like. A running edge [does know its log](client-witnesses.md).
