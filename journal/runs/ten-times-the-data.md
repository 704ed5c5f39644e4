# Ten times the data, and the arithmetic for 3.2 TB

## Measured

`internal/lab/cases/size.sh`, on four cores of a busy machine, with `--memory 512MiB` in a cgroup of 680 MiB. Each size ran once. The disk had no room for 500 million keys.

| | 8 million keys | 80 million |
|---|---|---|
| the state at the end, with its stream | 2.0 GiB in 1,044 files | 7.3 GiB in 2,992 |
| loading, keys a second | 457,000 | 392,000 |
| a read: µs; bytes from the disk | 24; 4,013 | 32; 4,642 |
| an absent key | 3.6; 64 | **24; 3,508** |
| `SET XX`: µs; bytes written | 35; 704 | 45; 774 |
| `SET` | 12.4; 802 | 13.8; 962 |
| bytes written for each byte of a `SET`, with the log and the stream | 9.5 | 11.5 |
| `cold`, 20,000 reads and 25,000 writes a second: failures | 0 | 0 |
| its read p99; `PING`'s, in ms | 6.6; 3.9 | 14.5; 8.0 |
| serving after `kill -9` | 3.7 s | 2.9 s |

A read is one block at either size. **The filters fail first on a small node:** they and the indexes may take half of the table, which here is enough for about 35 million keys.

The bytes written at 80 million are too low. Eight million writes do not bring that many keys' levels to a steady state. The time to rebuild a node was not measured here.

## Reasoned

Ten billion keys of 320 bytes, on 32 cores with 128 GiB. By default the table then has about 84 GiB. None of this was run.

| | |
|---|---|
| filters | 12.5 GB in the last level, and 3 above it |
| indexes | 14 GB, at 16 bytes a block |
| left for keys | 57 GiB, or 175 million. A region's six nodes have a tenth of the keys, not a quarter. |
| 830,000 reads a second, Zipf 0.99 | about 90,000 from the disk: 3 cores |
| the same, Zipf 0.6 | about 400,000 from the disk: 12 cores |
| bytes written for each byte | 22 to 34: one for the set, three for the base level, and six to ten for each of three more |
| 275,000 even writes a second | **2 to 3 GB/s written, and as much read; 7 to 13 cores** |
| files, after a sorted import | 28,000, with two descriptors and two mappings each |

What fails, in order:

1. **Compaction.** A disk that sustains 1 GB/s beside its reads carries about 110,000 even overwrites a second. The target's rate would also write a disk of 7.68 TB over 25 times a day. Skewed writes cost less. Going further needs tiered levels, or fewer keys on each node.
2. **The first minute after a start.** One goroutine reads 29 GB of filters and indexes. The node answers meanwhile, but misses go by Pebble, at about a third of the rate.
3. **Limits of the system.** Under 524,288 descriptors, direct reads go first, and then the indexes of old files. The mappings come near Linux's default of 65,530 if the kernel merges none. Each new catalog also goes through all the files.
4. **Filters,** at about 15 billion keys.
