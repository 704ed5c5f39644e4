# Shares with no whole node: latency and growth

## Latency

Nine nodes with shares had [read p99 of `PING` + 14 to 50 ms](../shares-operations.md#what-they-cost), and nobody knew why. All runs here are `perch bench --workload cold --once --readers 2 --keys 4000000 --reads 30000 --writes 5000`,
in three regions 65, 80 and 140 ms apart, on 32 quiet cores. The page cache was not bounded. No answer was wrong.

**It was the collector.** A node of 256 MiB keeps Go's limit 40 MiB above what is live. With 32 cores the runtime itself takes 35 of those, in stacks, tables and unused parts of spans.
So once the live heap passed about 55 MiB, a collection came after every 5 MiB. The window's 28 MiB took nodes with shares there at once, and tokens took whole ones there too.

| f1abfd6c, in-order clients, one run each | collections a second | `PING` p99, ms | write p99 |
|---|---|---|---|
| whole, 256 MiB | 9 to 11 | 7.9 | 242 |
| two shares, 256 MiB | 17 to 23 | 21 | 325 |
| the same with `GOMAXPROCS=6` | 11 to 13 | 4.2 | 273 |
| two shares, 512 MiB | 1 | 1.3 | 236, with another leader |

The limit now leaves 32 MiB beyond what the runtime takes. A quarter of the garbage came from cataloguing the files after every compaction, which now waits for the next tick. The two were not measured apart.

**A wrong guess cost a run.** With the usual skew of the clocks, 1.6% of one region's reads were held, and its p99 was 15 to 60 ms. That is the read-backs, in whole clusters and in a24aee12 too. The runs below have `--clocks all=0s`.

| worst region's p99, ms | whole | three shares, no whole node | aim |
|---|---|---|---|
| **512 MiB,** three runs in turn: `tagged`, over `PING`; all void, as the generator was 2 ms late | 0.1 to 0.2 | 0.7; 0.8 | 2 |
| by an edge with no cache | 0.2 to 0.4 | 1.4; 1.6 | 2 |
| `in-order`, at any node | 0.2 to 0.4 | **3.9; 3.5** | 3 |
| writes | 174 to 180 | 175 to 177 | + 10 |
| **256 MiB,** one run, void by 1.2 to 1.6 ms: `in-order`, over `PING` | 3.4 | **6.9** | 3 |
| by an edge | | **4.1** | 2 |
| `PING` | 5.7 | 4.6 to 6.2 | |
| writes | 203 | 199 | + 10 |

The third run with shares is left out of the table: its host withheld 1,214 s of CPU. It gave 6.6 and 15 over `PING`, and through edges 92,441 requests failed. We did not trace whether a whole cluster would have borne that better.
With two shares and whole voters of 256 MiB, as in the first report, reads were 6.2 and 3.8 over `PING`.

**What stands in the way.** An in-order connection waits for the slowest of its fetches: its median is 1.2 ms, against 0.25. We did not divide that hop into its parts.
Nodes of 256 MiB still collect five times a second, whole or not.

With shares those nodes peaked at 253 to 261 MiB, and whole ones at 231. So a small node's halves were then cut from 14 MB to 8, which was not measured again.

## Growth

`internal/lab/cases/shares.sh` gives each node of one region a disk of its own and 512 MiB. Values have 300 bytes. Each figure is one run, on four crowded cores.

| | whole | 2 shares | 4 shares | aim |
|---|---|---|---|---|
| keys when disks of 1 GiB were full | 1,273,000 | 2,375,000 | 4,425,000: **3.48 times** | 3.5 |
| writes a second for ten minutes, with disks of 3 GiB capped at 20 MB a second | 6,833, by a24aee12 | 7,366 | 7,943: **1.16 times** | 2 |
| bytes to one disk for each | 3,054 | 2,906 | 2,618 | |
| keys loaded before that, of 2 million for each share | 1.8 million | 3.1 | 7.6 | |

A first try had disks of 1.8 GiB and 2.4 million keys for each share. They were nearly full, which stops the gathering of saves. It gave 3,584 for a24aee12, and 3,333, 3,368 and 4,818 for one, two and four shares.

**Both aims are missed.** The window and the stream do not shrink with a share, and are much of so small a disk. `strace` shows where a keeper of a quarter writes:

| bytes for each write | |
|---|---|
| the log, in its write-ahead file and again in a sorted one | 727 |
| the stream, and the window | 330 each |
| its share of the keys | 81 |
| compaction | 1,075, or 13 for each byte of keys; a whole node had about 5 |

So 1,390 bytes are the same for any number of shares. Compaction's ratio probably rises because keys are only a ninth of each set, and every eight sets rewrite the base level. That would be about 650 bytes more, again for any number.
To write the log once, and to rebuild the window from the stream, would save 690. Larger sets, or a smaller base level, might save most of the 650.

### What a keeper now saves

**It compacts more layers together:** eight for each share that the region has, up to 32. This is the store alone, with 2 million keys and a quarter's part of each set, in its second 1.2 million overwrites. Each row is one run.

| layers | base level, in sets | bytes compacted for each byte of keys | MiB on disk |
|---|---|---|---|
| 8, as before | 8 | 15.1 | 701 |
| 8 | 2 | 9.2 | 754 |
| 8, with levels that grow 5 times | 4 | 9.9 | 802 |
| 20 | 8 | 8.5 | 709 |
| 20 | 4 | 6.7 | 837 |
| **32** | **8** | **6.4** | **722** |

A miss passes up to 32 filters in memory, and a scan seeks in as many files. Neither cost was measured.

**It gathers its saves by the rate of all writes.** It had counted only its own keys. So near 5,000 writes a second it seemed at ease, and wrote the stream and the window twice, which kept it that slow.
We found that by reading, after the second and third runs below had fallen to that rate. It was not measured by itself.

| ten minutes at 20 MB a second, one run each, on four crowded cores | writes a second | bytes to one disk for each |
|---|---|---|
| a24aee12, whole; this and the next two ran at the same time | 6,056 | 3,355 |
| four shares, with neither change; short of CPU, so the disk took 16 MB a second | 5,182 | 3,149 |
| with more layers; likewise 15 MB a second | 6,137 | 2,520 |
| **with both,** later and with no other capped run | **8,672** | **2,300** |

That is 1.27 times the best run of a24aee12, and 1.43 times this one. **Twice is still missed.** It would take 1,530 bytes, and the log, the stream, the window and the keys are 1,470 before any compaction.
Of the rest, about 90 are files that a trim of the stream or the window cuts through, and about 200 are in no file of Pebble's: probably the file system's journal, and pages that are synced twice.

We did not write the log once, which takes a log of our own in place of Pebble's. Nor did we derive the window from the stream, which has commands where the window has their results, and is trimmed by other rules. Each is a new format that a restart rests on.

Five power cuts under load, of a sole voter and three keepers with half of the unsynced blocks lost, lost none of 501,176 acknowledged writes. That was `lab/powercut`, changed for one run to quarters, 512 MiB and pipelines.

### When a disk is full

The script stopped at the first moment that any disk was short of room. With four disks that is whichever first has a late trim: one log had 194 MB, and the others 110 to 122. So it now also goes on until the disks stay full.

| keys, on disks of 1 GiB | whole | 4 shares | |
|---|---|---|---|
| at the first moment, two runs | 1,384,000; 1,394,000 | 4,394,000; 4,085,000 | 3.17 and 2.93 times |
| once they stay full, one run | 1,394,000 | 4,923,000 | **3.53 times** |

Nothing was changed in the nodes for this. So writes can be refused for a moment from about four fifths of what the disks hold.

### In-order reads

They already asked for their facts side by side. On simulated time, 100 pipelined reads at a node that lacks two thirds of their keys take one hop for all their facts, also by way of an edge. A connection waits for at most 128 keys at once.

On 30 machines, a node fetched 3,144 facts a second, and 6,572 keys a second waited 3.5 ms for their *turn*, but only 52 for the disk. That name was wrong: a read that fetched behind another was counted as waiting for its turn. It now counts as waiting for the disk.

One case was serial. Reads that arrived while their node left its reads to others, or had no lease, fetched nothing. If it served again by their turn, each missed by itself. The first such miss now fetches for those behind it.
**The p99 of `PING` + 3.5 to 3.9 ms was not measured again,** and those runs had no such reads. By our reading it is the tail of one hop, which wakes five goroutines.

### Ten and forty billion keys

This is arithmetic. A whole node writes 1,060 + 325 × (1 + A) bytes, and a keeper 2,040 + 325 × (1 + A) ÷ shares. A is compaction's ratio.
**Our disks had under 1 GB of keys, so A is not from them.** It is from the real store at a thousandth of the scale: 16.4 for 3.2 TB with the stream, and 13.1 and 11.1 for a third and a sixth of that without. Those in brackets are extrapolated.

| keys | shares | a node's data | A | bytes for each write | writes a second on 1 GB/s |
|---|---|---|---|---|---|
| 10 billion | 1 | 3.2 TB | 16.4 | 6,700 | 150,000 |
| | 3 | 1.07 TB | 13.1 | 3,570 | 280,000 |
| | 6 | 530 GB | 11.1 | 2,700 | 370,000 |
| 40 billion | 1 | 12.8 TB | (19) | 7,560 | 130,000 |
| | 12 | 1.07 TB | 13.1 | 2,420 | 410,000 |
| | 24 | 530 GB | 11.1 | 2,200 | 450,000 |

So twice is reached at about four shares, but only with terabytes. No number of shares passes 490,000, and the applier stops sooner.
