# Nodes behind separate bind mounts filled their disk, and exited

Status: fixed.

It was what remained of [nodes that share one headroom](nodes-on-one-disk-share-one-headroom.md), and showed on real processes.

**How it showed.** Several nodes, as in containers, had their folders on one small file system. Under a bulk load they used up its free space before they refused writes, and exited. Nothing was lost.

**Cause.** Nodes counted each other by locks on the folder at which the file system is mounted. A bind mount gives each node a folder of its own for that, so each took the whole headroom for its own.

**Fix.** Nobody is counted, and the package that counted is gone.

- Each node preallocates a *cushion* in four files (`sys/cushion`): two write buffers and 64 MiB, and at most a twelfth of the disk. That comes before new writes, and before `RESERVE`.
  A write that finds the disk full releases one file, and goes on where it stopped.
- `RESERVE` grows in steps, and stops at half of what is left for writes. So nodes that start together see each other's.
- Pebble kept each flushed write-ahead log for reuse, although Perch never reuses one. A flush now frees its log.
- A tight disk is measured every 20 ms in place of 100, and its write buffers are flushed at an eighth of the cushion.

**Runs.** Each node had a bind mount of one tmpfs. Five clients pipelined values of 8,000 bytes. The table has the nodes that exited, in one run each, or two.

| nodes, `--memory`, disk in MiB | before | a cushion of 1/32 | 1/24, measured and flushed sooner | 1/12, and logs freed |
|---|---|---|---|---|
| 5, 1 GiB, 520 | 4 | 0 | 0 | 0 |
| 7, 4 GiB, 1,000 | 5 | 3 | 4, 4 | 0, 0 |
| 7, 4 GiB, 700 | | | 3 | 0 |
| 9, 4 GiB, 1,000 | | | 1 | 0 |
| 9, 8 GiB, 2,000 | | | 0 | 0 |
| 7, 256 MiB, 2,600 | | | 0 | 0 |
| 3, 1 GiB, 4,000, which another program filled in mid-load | 2 | 0 | | |

**Second tester.** With seven writers of 1 MB values on 700 MiB, one node exited in one run of five. Neighbours had taken the pieces that it released, and still had some of their own.
A node with none left now waits 3 s for them to release theirs, or to flush. With three such values in flight from each writer, nodes exited in 6 runs of 8 without that wait, and in none of 8 with it.

**Wrong guesses.** We took the shared headroom for a third of the disk. But a node takes its neighbours' reserves for other programs' files, and so keeps only 128 MiB. A larger cushion made that worse, until it covered the writes in flight by itself.
Those were 8 to 14 MB, and each node saved them six times: as log, value and stream, each in a write-ahead log that stayed and in a sorted file. We did not measure the last column's two changes apart.

| other option | why not |
|---|---|
| Own the whole headroom. | It is a third of a small disk, so a third node would never take a write. |
| One file for the cushion and the start. | A program that keeps writing would get it all, and the node could not start again. |
| Release a piece whenever little is free. | The same, and even from an idle node. |
| Tell peers which file system a node uses. | It misses other clusters, and other programs. |

**Tests.** `store.TestStoresThatCannotSeeEachOtherLeaveRoomForAllTheirBuffers`, which was expected to fail, `TestStoresFinishTheirWritesOnADiskThatOthersHaveFilled`, `TestWhatStoresOwnLeavesRoomForWrites` and those of `cushion`.

**Cost.** A node takes 66 to 192 MiB more of its disk from the start. The five nodes on 520 MiB refused writes after 1,200 of them, where they had exited after 2,200.

**What is left.** A program that goes on writing takes each piece that is released, and the node then exits. So does one on a file system that cannot preallocate. No node can prevent either.
Each origin paces itself, so enough of them with large values could still outweigh the cushions of a disk that has under about 100 MiB for each node.
