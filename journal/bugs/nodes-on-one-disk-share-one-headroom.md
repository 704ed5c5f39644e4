# Nodes that share a file system each count its headroom as their own

Status: open.

Found by [a run on full disks](../runs/ten-minutes-on-full-disks.md#five-nodes-on-one-file-system), on real processes.

**How it showed.** Five nodes on one tmpfs of 520 MiB took a bulk load. Two exited in one of two runs. No acknowledged write was lost. On 1,500 MiB none exited, unless another program filled it.

**Cause.** `Store.measureSpace` in `data/store/space.go` compares the file system's free space with what its own node needs. It knows of no other node, so all count on the same bytes.

**Test.** `store.TestStoresThatShareADiskLeaveRoomForAllTheirBuffers` is expected to fail. Five stores take writes with 200 MiB free, although their write buffers may need 320. It checks that sum, and fills no disk.

**What is left.** No fix has been tried. Nodes would have to learn that they share a file system.
