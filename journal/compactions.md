# Compactions that keep up

All sets are now cut into files at the same keys, so that compactions can run side by side. Small nodes gather their saves too.

The figures are single runs of `BenchmarkSaveState` on a busy machine. Times and bytes are for each write, and include 100 bytes of stream.

## A million writes a second

Six cores, 10 million keys, 30 million writes, and sets of 95 MiB. Sets are held back beyond a depth of 24.

| | µs | bytes | depth of the first level at the end | MiB on disk |
|---|---|---|---|---|
| one compaction at a time | 1.8 | 250 | 28 | 4,448 |
| three at a time | 1.9 | 285 | 25 | 3,756 |
| the same, a base level four times as large, and smaller filters | 1.9 | 258 | 22 | 3,537 |
| **three, with fences**, and a base level of eight sets | 2.3 | 327 | 10 | 3,134 |

**Allowing more compactions did next to nothing.** Each set ended its files at other keys, so their overlaps chained, and one compaction had to take the whole level. The last row costs more because it does the work that the others left undone. It took 920,000 writes a second, beside a run of tests; the others took 970,000 to 990,000.

A later run of 60 million writes took 994,000 a second, and ended at a depth of 8, with 2.6 µs and 360 bytes for each.

Compactions may use half of the cores, and one while the disk is nearly full.

## A small node

The store of a node of 512 MiB, three cores, 12 million keys, and 120,000 writes a second.

| | µs | bytes |
|---|---|---|
| write buffers of 1.2 MiB, as before | 8.4 | 1,056 |
| four times as large, and two compactions | 6.7 | 1,208 |
| **sets** of a twelfth of the memory, and two compactions | 3.2 | 399 |

Sets are now a sixteenth, up to 64 MiB. The memory comes from Pebble's cache, which reads of keys no longer use. Loading 12 million keys fell from 62 to 31 s.

## The shape of the levels gains little

Sets of 4 MiB, 9 million keys and 14 million even writes, with the stream and the fences scaled down too. That is as many sets to the data as 100 million keys have in 2 GiB. The limit on depth was lifted.

| layers that start a compaction | base level, in sets | growth of each level | bytes | µs | MiB on disk |
|---|---|---|---|---|---|
| **8** | **8** | **10** | 710 | 5.9 | 973 |
| 8 | 4 | 4 | 686 | 5.7 | 1,069 |
| 16 | 8 | 10 | 651 | 5.5 | 924 |
| 16 | 16 | 10 | 650 | 5.5 | 1,043 |
| 16 | 8 | 4 | 589 | 4.9 | 1,143 |
| 24 | 24 | 10 | 684 | 5.9 | 903 |

Slower growth looks good partly because its upper levels were still filling. Sixteen layers save 8%, and double the first level's filters that every miss must pass. We changed nothing.

**Compaction still fails first at 3.2 TB.** Values in files of their own would, by arithmetic, take 25 bytes for each byte to about 6 for values of 320 bytes. That is a new disk format, a second read for each miss, and a change to the catalog, images and the scrub. It was not built.

## Sorted imports

Their files overlap nothing, and are never rewritten. So they are not cut at fences, and they get the last level's filters of 10 bits a key. With the first level's 20, filters and indexes took 2 bytes a key.
