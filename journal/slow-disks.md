# When the log outruns a disk

## The problem
R6 says that a slow disk delays nobody, and the fault tests agreed. But they wrote 1,000 times a second, and never filled the 128 MiB that may wait for a disk. At 25,000 a second that takes 15 s.
The node then stopped reading the log and went on renewing its lease, so every write waited until its grantors barred it. A heavy log excuses lateness, so that took long. If it led, it first had
to be replaced, with the patience of a heavy log, and the new ballot reset everyone's measure of how far behind it was.

    perch bench --keys 100000 --reads 10000 --writes 25000 --fault hungsync:leader:22s

That stalled writes for 3,791 ms and failed 71,298 in other regions. The simulator bounded a backlog only for a disk with a rate, and no timing test had one. With a disk that hangs and the same load
(`-writes 25000`, which any timing test now takes) it gave 3,609 ms and 65,806 failures for the leader, and 1,571 ms and 14,631 for another voter.

## The options
| | |
|---|---|
| Keep receiving for ever, and drop what cannot be saved | Not built. A holder must keep every unreleased key marked, and one that runs no commands releases nothing. Its memory would grow and its own reads would wait. |
| Have grantors bar a node that reports a full disk | Not built. Its debts would still have to run out, which is the stall of a frozen node, and it does nothing for the lead or the node's readers. |
| Step aside at half of the limit | Not built. It needs no overdraft, but an import passes that mark in ordinary bursts, and a disk that hangs for 8 s would cost a region its local reads. |
| **Step aside at the limit, and receive on an overdraft until nobody depends on the node** | Chosen. Handing back a lease, a turn or a feed costs no stall, provided that the node does its part meanwhile. |

The host no longer decides to stop reading: the replica does, and never while it asks for grants. Two older guards that dropped messages beyond 128 MiB are deleted, as they could withhold receipts too.

If most voters' disks are behind, all origins are refusing writes and the trouble passes. Stepping aside would then let one greedy user take every region's local reads (`TestAFullDiskRefusesOnlyTheUserWhoFillsIt`).
So in that case the first two thirds of the overdraft are spent with the lease.
That verdict lasts for a round trip and a silence. Without this, in seed 11 of `TestALeaseOutlastsAFullDiskIfMostAreBehind`, all disks drained together and the leader's filled again within 24 ms, before the others had reported the same, so it took itself for the only slow one and gave up its lease.

Two things came with it:
- **A feed goes on for a round trip** after a neighbour has turned to a far one. Otherwise that reader has no log meanwhile, and every write waits for it.
- **A holder that is barred stays so through a takeover**, while it lacks slots that were chosen before. A new ballot restarts the timeline by which lag is measured, and under a heavy log a node that was seconds behind looked punctual for long enough to be readmitted.

## Results
Simulated on `kestrel`, with a disk that hangs, and one at an eighth of the log's rate with syncs of 2 s. Write stall in ms at the worst other node; no write failed there.

    go test ./internal/sim -run ADiskFallsBehind -v [-writes 25000]

| the disk of | one node a region | three |
|---|---|---|
| the leader | 334 | 341 |
| another voter | 273 | 279 |
| a reader | | 279 |

That is the worst of four trials at a light load. Six of the ten cases were also run twice at 25,000 writes a second, and none was worse. The leader's row is the cost of a handover.

On real processes each sync was made to take 15 s, which at 16 MiB a sync is about 1 MiB/s. The machine was shared and very busy, so the usual stall is given too.

| the disk of | stall | usual | failed elsewhere |
|---|---|---|---|
| the leader; `kestrel`, one node a region, 25,000 writes a second; before | 3,791 | 352 | 71,298 |
| the same, after | 429, 382, 496, 467 | 322 to 438 | 0 |
| the leader; three regions of three nodes, 4,000 writes a second and a backlog of 20 MiB | 409 | 245 | 0 |
| another voter, likewise | **797**, 521, 594, 482 | 301 to 325 | 0 |

In the last row leases lapsed all over the cluster for want of processor, and the 797 had a takeover in it. Those three regions are about equally good places to lead from, and the lead moved between them, at up to 260 ms a move.
Two runs with three nodes a region at 25,000 writes a second stalled for 2.4 and 3.9 s. The machine was overloaded in both, and the second was void, its generator being 135 ms late. The first is not explained: its lead went to the farthest region, and the machine's own disk ran full a minute later.
That case needs separate machines.

## What is left
- The node's own clients get `TRYAGAIN` for writes from 64 MiB on. Our Go client and the proxy go next door; a stock client does not.
- If *reads* of the disk hang as well, the loop may block when it feeds a peer from the disk. That is a frozen node, and is dealt with as one.
- A node that is short of *processor* still slows the log on purpose, with its lease: see [overload](overload.md).
