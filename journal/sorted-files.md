# Snapshots and backups as sorted files

The sender of a snapshot walked every key, and the receiver built new files from them. That moved about 150 MB a second, so 3 TB would take over five hours.
A backup or a restore that broke began again. And a node that returned under load took one snapshot after another.

## What we built

An *image* is a folder of hard links to the state's sorted files (`store/image.go`). A snapshot and a backup are the same stream of those files (`data/backup`, format 2).
The sender verifies each file's blocks before it sends it, and the receiver again before Pebble sees it. In between, each chunk has a checksum that is seeded with the one before.
So everything before a break is known to be good, and the transfer goes on from there. Backups of format 1 still restore, but not from the middle.

- **An image has no write-ahead log.** Pebble's checkpoint copies that after it has listed the files. By our reading, a set that is ingested in between would be missing under later batches. The sorted files alone are always the state as of one save.
- **Links are removed 256 MiB behind the sender,** and the newest files go first. Otherwise compactions could double the disk's use during a long transfer. Acknowledgements would be exact, but a backup has no way back.
- **A second run of `perch backup` never goes on with the first one's file.** It must have the writes that were acknowledged in between. A restore does go on across runs, within a minute.

## Measured

One voter and one reader on loopback, `--memory 1GiB`, keys of 19 bytes in random order and values of 100. One run each, with all processes on three cores of a busy machine.
`dd` with a sync wrote 595 MB a second there. Each cell has seconds, and then seconds of CPU for all processes. *Now* is e107a08.

| | 2 million keys, 4277865 | now | 12 million keys, 4277865 | now |
|---|---|---|---|---|
| rebuild | 1.44, 2.1 | 1.04, 1.3 | 9.42, 12.4 | 2.71, 5.0 |
| backup | 1.63, 2.2 | 0.73, 1.0 | 7.55, 11.0 | 2.59, 4.2 |
| restore, with its check and the founding | 2.11, 2.5 | 2.11, 1.9 | 10.85, 12.4 | 4.04, 5.8 |
| import | 9.5, 17 | 6.6, 14 | 67, 142 | 70, 122 |
| from a kill to the first read | 4.2 | 3.5 | 3.3 | 3.7 |
| the backup's size | 286 MB | 284 MB | 1,390 MB | 1,387 MB |

That is about 510 MB a second, or 100 minutes for 3 TB by arithmetic. Nothing above 1.4 GB was run.
One client read a key at the source meanwhile. Its p99 was 3.6 to 5.1 ms before and 4.7 to 6.5 now, on cores that the receiver shared.

**Imports stay in the log.** Each line has a position and an entry in the stream, and every node and cache must see it in order. The importer sorts 256 MiB at a time, and nodes [gather](gathered-saves.md) that into sorted files. We changed nothing there.

## What it costs

An image has whatever compactions have yet to drop. So a backup may hold deleted and overwritten values, which no restore shows. If compactions are far behind, it is that much larger than the live data.
A receiver refuses an image that would fill its disk. A file system without hard links makes Pebble copy the files first.

## Snapshot after snapshot

The source kept the log after a snapshot only up to 16 times `--log-retention`. It now keeps it until free space nears the headroom, and trims it behind the peer that reads it.
With 1 MiB of retention, full load and a node away for 10 s, 754e7f0 took three snapshots, and now it takes one. Every reply was checked in both runs.
The flood over rough links, in which an emptied node had not been back after 140 s, now ends with all five nodes alike.

Reading showed a second cause. A feed repeats "trimmed" until it hears of the install, and a late copy made the node turn to a peer that had kept nothing.

## Long links

A snapshot of 60 MB of values, and their stream, takes 7.0 s between two regions of `perch dev`, with or without files and rough or not. Over TCP, 4277865 took 0.8 s.
Five times as much takes 13.5 s on rough links. So the cost is the start, in which the lane feels for the link's capacity. We had suspected loss and jitter, wrongly:
in the transport's simulator a rough link of 60 MB a second carries 48 to 53 from the sixth second on, beside a log of 1, at round trips of 80 and 220 ms.

| start, simulated at 220 ms | 60 MB on a wide link | the log's worst extra delay on a link of 2 or 6 MB a second |
|---|---|---|
| as it is | 5.2 s | 77 ms |
| a first step four times as large | 4.2 s | 248 ms |
| growth 2.5 times as fast | 3.0 s | 165 ms |

We left it. Two seconds of a rebuild are not worth that delay to every write. By arithmetic, the lane's window allows 150 to 200 MB a second at 220 ms.

## Starts

A start waits 3.1 s for the leases that it may have granted, after any redo. What grew with the data was the removal of a half-received snapshot, which now runs in the background, and the redo's reads, which went one at a time.
From one crashed folder with 2.4 GB of values, in `--memory 2GiB` and with no files cached, the first read came after 10.1 and 10.5 s. With 64 reads at a time it came after 5.6 and 5.8 s.
With small data and the largest sets that gained nothing that we could see: 7.0 to 8.8 s, against 7.2 to 10.2 s for 754e7f0.

Two full sets of conditional writes to cold keys would need 2.4 million reads. So beyond memory, a set is now sealed once its writes have read 150,000 different keys and it is a second old (`store/rereads.go`). Sealing by age alone would have made plain `SET`s pay for smaller sets too.
With 100 million keys in 3 GiB, a kill after 540,000 `SET XX`, and no files cached, the lease came after 11.8 s before, and 5.6 s now. That is one run each, on a busy machine. By arithmetic the worst case there is 8.4 s.

**Ten seconds are still no bound** on a disk that makes under 45,000 reads a second, on terabytes whose indexes are yet to be read, or for a large node that has all its data in memory and none of its files cached.

The reserve now allows for those two sets. A start also judges its need by the buffers that the last run may have had, and not by the small ones that it has just chosen for a full disk.

## A full disk, and 1,323 keys of 12,500

One earlier run had come back so, with its replies unrecorded. We found no way to lose a write there. Every failed write ends the process, and the log is trimmed only behind a synced state.
`TestADiskThatFillsAtAnyPointLosesNothingSaved` cuts writes short in saves, sets, starts and redos. Four real runs recorded every reply, while another program filled the disk, and lost nothing.
One of them had writes refused, which would explain a short count. But seven more runs of the first script's load had none refused, so the cause is not shown.

## Counting keys

| way | cost | taken |
|---|---|---|
| The table counts its keys, and `DBSIZE`'s barrier reads that | one addition for each key that comes or goes; 2 million keys took 0.5 s, and now under 10 ms | while all data is in memory |
| An exact count beyond memory | each `SET` of a cold key would read the disk, only to learn whether it is new | no; reasoned, not built |
| The files' own counts, with a walk where files overlap | after random writes all files overlap | no; reasoned, not built |
| A walk | 2.9 s for 12 million keys | the first time, at any size |
| A count for each stretch of 256 keys or more, and a walk of those that changed | saves note their keys, up to a million, but only after a count | from then on (`store/count.go`) |
| A snapshot of the last count, in which to look up the keys that changed | a seek costs as much as a stretch, and the snapshot keeps deleted data on disk | no; reasoned, not built |
| The lowest files' own counts | misses what compactions have not carried down | for `INFO keyspace` |

After more changes than can be noted, the next count walks everything: about 40 minutes for 3.2 TB, by arithmetic. A count that is given up keeps its progress.
