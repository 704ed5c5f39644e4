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
To write the log once, and to rebuild the window from the stream, would save 690. Larger sets, or a smaller base level, might save most of the 650. None was built.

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
