# Nodes that shared a file system each counted its headroom as their own

Status: fixed.

Found by [a run on full disks](../runs/ten-minutes-on-full-disks.md#five-nodes-on-one-file-system), on real processes.

**How it showed.** Nodes on one tmpfs took a bulk load of values of 8,000 bytes.

| nodes, `--memory`, disk | least free before, in MiB | exits before | least free now | exits now |
|---|---|---|---|---|
| 5, 1 GiB, 520 MiB | 16, 42, 15 | none; two in that first run | 31, 39 | none |
| 5, 4 GiB, 1,000 MiB | 2 | none | 90 | none |
| 7, 4 GiB, 1,000 MiB | 0, 0 | 7, 6 | 37, 188 | none |

**Cause.** `Store.measureSpace` knew of no other node, so all counted on the same bytes for their flushes.

**Fix.** Each node holds a read lock on one byte of the folder at which the file system is mounted, and counts the others' locks (`sys/sharers`). That needs no right to write, and no cleaning up after a crash.
With others there, a node keeps up to 64 MiB of headroom for each, within half of the disk. It paces writes by its part of the free space, flushes its buffers within its part of the headroom, and shrinks its reserve to leave room for theirs (`store.TestAStoreThatSharesItsDiskMakesItsReserve`).
At first it made none then, as in the table, and so could not start on a full disk. Whole reserves had writes refused at once.

**Tests.** `store.TestStoresThatShareADiskLeaveRoomForAllTheirBuffers` and `TestTheFlushesOfAllSharersFitInWhatCompactionsLeave`, each with a mutant; `sharers.TestSeatsCountEachOtherWhileTheyAreHeld`. The first was expected to fail, and now tells its stores their number.

**Cost.** Such nodes refuse writes sooner: after 2,500 in place of 3,022 in the second row. They pace writes once less than 512 MiB is free for each, so `perch dev` is slower on a nearly full disk.

**Since replaced.** Nodes did not see each other through separate bind mounts. [Each now owns a cushion](nodes-behind-bind-mounts-fill-their-disk.md), and the counting is gone with its tests.
