# What shares cost under the proof load

**The questions.** Why do three in five `in-order` reads wait? Why is a restarted cluster slow? And what does the store pay for a write, beside the floor?

The figures from 30 servers are of [24b9a6be at 100,000 writes a second](full-load-0.12.md), with 30 million keys. The others are from one region of three nodes with a third each, on four cores of a crowded machine, with `perch dev --shares 3` and `perch bench`.
**Each is one run, and times there differed twofold between runs.** The page cache was not bounded. No answer was wrong.

## Reads

| one reader of the 30 | |
|---|---|
| keys read a second | 12,800 |
| of those, waited for a fetch or the disk | 19%, for 4.0 ms |
| waited behind those | 44%, for 4.2 ms |
| facts that waited for the applier | 0.1% |

Nothing was serial. A read's keys were fetched together, and beside those of the reads behind it. A fetch takes the region's 2 ms, which is nearer 3 under load, and then the keeper's disk.
But each connection had about 2,500 requests a second. So a fetch was nearly always open on it, and in order means behind that. **A connection's p99 is therefore the p99.7 of one hop, and no order of fetching brings it near one round trip.** That aim is missed.

What can fall is the share of misses.

| change | gain |
|---|---|
| [A line of probation for each generation of pins](../hot-set.md#many-writes-and-few-reads) | In the table alone, misses in the tenth minute fell from 43% to 29%. **Real nodes gained far less in the minutes that we ran,** when most misses are of keys that a node has never been asked for. In the second minute, 2% fewer reads missed. In the fourth, with 384 MiB and 8 million keys, 8% fewer did, and the files were read 24% less. The evictor took 0.3 µs for a write there, against 0.8 on a busier machine. |
| [Tags on a keeper's recent writes](../facts.md#not-waiting-for-low) | 2 facts of 63,000 waited for the applier, against 57. |

At 150,000 writes a second, three of the 30 had no lease and ran up to a second behind. They were still asked for facts, and a miss in their regions waited 5 to 13 ms, against mostly 3 to 7 elsewhere.
Of keepers that are as near, one with a lease now comes first. That gain was not measured.

These were weighed, and not built:

- **To hedge sooner.** A second keeper is asked after 8 to 10 ms, which is probably near a hop's p90 on those hosts. At 5 ms a quarter of the fetches might go twice.
- **To keep the writes of other shares out of the table,** unless their keys are there. That would save about 0.5 µs of the applier, and two thirds of the evictor. But each read-back would then need a keeper, and one that has applied the write.

## A restart

A start loaded its table with the first keys in order, until that was full. With a share of 3.3 GB and a table of 0.6, those are no likelier to be read than any others.
With 48 million keys, nodes of 1,792 MiB and nothing in the page cache, that took 13 to 18 s and up to half of each node's processor time, just when every read missed. A rebuilt node also sat out until it had ended, which is probably why an emptied keeper got its lease [21 s after its data](proof-load-0.11.md).

Data that is far beyond the table is now loaded at a sixteenth of one worker's pace, and the node does not count as warming. To skip the loading would be simpler. But the size on disk includes deleted keys, and a node that wrongly skipped it would read the disk until its next start.

| the first 16 s, at 40,000 writes and 15,000 reads a second | before, two runs | after |
|---|---|---|
| cores for loading | 0.3 or more | 0.04 |
| mean wait of a read that missed, ms | 9.4; 13.3 | 3.6 |
| mean write, ms | 65; 82 | 21 |

The machine was calmer in the last run. A warm cluster had 3.0 to 3.7 and 25 to 33. **The 45 s of the 30 servers were not reproduced,** so this may not be their cause.
Nor did 30 servers show them again: with 30 million keys and nodes of 1 GiB, a build without this change carried 100,000 within 3 s. With 100 million keys it has not been tried.

## Bytes to the disk

These are from Pebble's events over 76 s, before the log was compressed on the disk, with 12 million keys, 512 MiB, and 40,000 writes a second by way of an edge. Keys and values have 85 bytes.

| for each write of the cluster | bytes | would go with |
|---|---|---|
| the log's sorted files | 180 | a log of our own |
| its write-ahead file, manifests and the rest, by subtraction | 213 | |
| the stream | 135 | a stream that is read from the log |
| the window | 87 | a window that is rebuilt from the log |
| tokens | 17 | |
| this node's third of the keys | 26 | |
| compaction of those | 97 | |
| **all** | **755** | |

No file of the log, the stream or the window was rewritten. So **with today's formats the floor is 625 bytes and compaction,** and a new format could reach 225 and compaction.
The 30 servers wrote 1,050, so compaction was probably about 350 there, or 13 for each byte of keys. That is what two levels under 24 layers give for 3 GB by arithmetic, at the best size of the base level too.
Twice as many layers would save about 80 bytes, and double the filters that each miss passes. We changed nothing.

A reader of the 30 spent about 0.55 cores on its store, of 2.15: 0.10 each on loading, evicting and writing sets, 0.11 on flushes and compactions, and the rest on saves. It had three idle cores. So the store's processor time is not what gives way first.
At 160,000 writes a second compactions took 0.28 cores. A sixth of that read their files with a system call for each block, which larger pieces would mostly save. That is 1% of the node, and was left.
