# Reads that miss memory

A miss no longer goes through Pebble's iterators. A catalog keeps each file's filter and index in memory, and reads one block. Loaders ask the disk for many blocks before they wait, for reads as well as for writes.

Unless a figure says "idle", it is one run on a busy virtual machine with a shared disk. Repeats differed by up to a quarter.

## The problem

`internal/lab/cases/cold.sh` with one region gave one node of three cores 12 million keys in `--memory 512MiB`, and 25,000 writes a second. At 754e7f0, with 100,000 reads a second, 65% of all requests failed although the files were cached. With the page cache bounded, 15% failed at 20,000 reads, and the median read took 3.9 s.

## The roofline

| 4.5 KiB from this disk, by `fio` | processor time |
|---|---|
| one read at a time, asleep in between | 36 µs, and 90 to 130 µs of waiting |
| 32 threads, each asleep in turn (4 KiB) | 20 µs |
| 16 together, through a full page cache | 14 µs |
| 16 together, direct | 5 to 8 µs |

The disk gave 100,000 to 143,000 reads a second at best. To sleep and wake costs more than the read. A miss also needs about ten lines of memory that no cache has, and a reply.

## What it costs now

One node of four cores, with 8 million keys in 512 MiB. Keys are even, 256 reads or 4,096 writes are in flight, and all of the process's time counts.

| | reads a second | µs each | `SET XX` a second | µs each |
|---|---|---|---|---|
| files cached, 754e7f0 | 94,000 | 32 | 29,000 | 117 |
| files cached, now | 383,000 | 7.3 | 84,000 | 27 |
| from the disk, 754e7f0 | 30,000 | 75 | 27,000 | 111 |
| from the disk, with the catalog and rounds | 73,000 | 34 | 45,000 | 54 |
| from the disk, with direct reads too | 91,000 | 25 | 80,000 | 34 |

The page cache still had half or more of the blocks in the third and fourth rows, which flatters them. An absent key costs 3 to 4 µs, and one in a hundred reads the disk.

On an idle machine, at cc4caecd:

| | |
|---|---|
| eight cores, 20 million keys, page cache bounded | 91,000 reads or 84,000 `SET XX` a second, at 39 and 40 µs. **The aim was 100,000.** That disk's own limit was not measured. |
| the same, `cold` with 50,000 reads and 25,000 writes | no failure; read p99 2.69 ms, `PING` 1.37 |
| against Kvrocks, files cached | reads **0.96** (449,000 to 469,000), `SET XX` 4.9 |
| five regions of three cores, 100,000 reads and 25,000 writes, files cached | no failure; read p99 9.2 ms, `PING` 9.3. The run was void: the host was short of processors, and the generator was late. |
| the same, page caches bounded | **18% of reads and 15% of writes failed.** |

In the last row five nodes shared one disk. They needed about 100,000 reads a second, and got 85,000. Writes have since got four turns to a read's one. That run was not repeated. No run had a wrong answer.

**With a disk for each node, nothing failed.** Five machines of eight cores ran the same load at f0b60261, with their page caches bounded. Read p99 was 2.9, 1.1, 1.3, 1.2 and 1.7 ms over `PING`'s, which was itself 9 to 14. So one region missed the limit of 2.
The shared disk gives 83,000 to 90,000 reads a second at any size from 1 to 4 KiB, so smaller blocks would not have helped.

The comparison with Kvrocks is bound mostly by its two client cores. Its loading also makes 2 million keys, not 12, so five reads in six are of absent keys.

## Why conditional writes gained little from the loaders

**A load took 63 µs of processor time in Pebble, and each loader had one read in flight.** The loaders were most of the node's work.

Two first guesses were wrong. Filters did fall out of Pebble's cache, but reading them again was 3% of a lookup. Any eviction in a shard did void the loads under way there, but that was 5 to 7% of them. Those were read again on the loop, so it is mended too: only an unpinning voids a ticket now.

## Choices

**A catalog, not a tuned Pebble.** A compacted Pebble still takes 12.5 µs. It cannot pin filters, say that a key is absent without perhaps waiting, or start a read without waiting. The catalog uses Pebble's packages to check and decode blocks, and a property test compares the two. The price is a second reader of the format.

**It leaves out the write buffers.** Keys stay pinned in the table until their files are in the catalog. A filter of unflushed keys would have left the pins alone, but its mistakes would have gone to a Pebble whose cache is cold.

**`preadv2` with `RWF_NOWAIT`** copies a cached block, or starts the disk and returns. While nearly all blocks are cached, connections do that themselves.

**Direct reads by `io_submit`** take over while under a third are cached. `io_uring` cost the same in `fio`, and containers often forbid it.

**One lookup, one search and one hash.** At first a read asked the filters before it ran and again as it ran, and searched each layer of files. Mending that took the comparison's load from 158,000 to 230,000 reads a second.

**Rounds of sockets bounded by time** took it on to 311,000. Before, 64 connections never left one worker. Bounds of 40 and 150 µs could not be told apart in nine turns each.

**No compression**, so that a hit in the page cache is a copy. Its gain was not measured by itself. Compressible data now takes more disk.

## Overload

A tagged read is refused if it would wait over 100 ms. An in-order connection is slowed instead, since a long pipeline is no overload, and the two look alike once the socket's buffer is full.

One tagged connection offered 300,000 reads and 25,000 writes a second to four cores. It got 163,000 reads and every write. `PING` on it had a median of 16 ms while a refusal was made like a pending read, and has 2.2 now. On another connection it took 0.8 ms.

Loaders ask for keys on half of the cores at most. Before that limit they took 55% of an overloaded node, and `PING` failed too. Its gain was not measured by itself.

## One busy connection

While files are cached, a connection reads its misses itself, on one core. With 100 million keys that was over half of its time. To hand a read to the loaders costs nearly as much, and makes every later in-order reply wait in a queue.

So *scouts* parse a copy of a long input, and bring in its keys from the far end. One tagged connection that was offered 250,000 keys and 25,000 writes a second got 190,000 keys, and now gets 242,000. Six cores ran both ends.
The first draft got 195,000: it rested after one trip that found no miss, and a scout that merely wakes late finds none.

## Faults

Three nodes of 256 MiB had 2.5 million keys, 15,000 reads and 25,000 writes a second, with their files cached. The leader was killed five times. Writes resumed within 471 ms, and no request failed or had a wrong answer. In a lighter run, a node that was paused for 8 s had its lease again 2.6 s after it woke.

## Mistakes

- An `MGET` stops at its first miss. Fetching what it had missed took eight turns, and then it blocked its connection.
- Files of a sorted import were given the last level's options, for its smaller filters. Pebble hides the deletions of such files, so a start found the state damaged. No test restarted after a sorted import; one does now.
- The first catalog forced a flush at every start, even with a few keys.

## What is left

- On an in-order connection that outruns the disk, the hits wait with the misses. To refuse the misses would also refuse every long pipeline.
- Reads are refused once the loaders have finished no key for 2 s. So is [one that a builder makes](bugs/hung-disk-holds-gets-of-keys-in-memory.md).
- A miss costs about what it did. Nearly half is in the kernel, and the rest is spread over a dozen lines of memory.
- The simulator has no files, so the catalog's guards are judged by tests on a real Pebble.
