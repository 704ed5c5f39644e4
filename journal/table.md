# The table in memory

## The problem
200 million keys of 20 bytes, with values of 33 to 100, must fit in a 32 GiB machine, out of the garbage collector's
sight. The budget is 25 bytes a key beyond key and value, also after every value has changed size. Neither growth nor
reclaiming may pause the protocol's loop.

All figures are from `go test ./internal/data/table -run xxx -bench . -v -keys N`, single runs on a 32-core AMD EPYC virtual
machine that was busy with other work. The benchmark writes every key three times: values of 33 to 100 bytes, then 8
to 40, then 33 to 100 again.

## What was chosen
- **Slabs without holes**, but for seven each ([write-path.md](write-path.md)). The last record of a size class moves into the place of one that is removed. So there is no
  garbage and no compactor, and a removal costs one more index look-up. Log-structured segments were not built: on
  paper, keeping garbage under a tenth means moving up to ten records for each one written.
- **One page size**, 16 KiB, for slabs and index alike. Values over 2 KiB are cut into pieces to keep it so.
- **Extendible hashing** with 28 bits of hash in each slot, so a split reads one page and no record.
- **A read-write lock a shard.** Readers that validate afterwards would save two atomic operations, but read memory
  while it moves and need fences that Go does not offer on arm64. They were not built.

## Memory
Bytes a key beyond key and value, after each of the three passes:

| keys | unequal shards (chosen) | equal shards |
|---|---|---|
| 1.0 million | 30.7, 30.2, 34.9 | 33.6, 33.6, 37.9 |
| 1.5 million | 27.3, 26.7, 30.4 | 25.7, 24.5, 28.4 |
| 3.0 million | 24.3, 23.9, 25.6 | 22.1, 21.8, 23.6 |
| 3.8 million | 23.6, 23.1, 24.6 | 27.8, 27.2, 28.9 |
| 4.5 million | 23.6, 23.2, 24.5 | 25.0, 24.6, 25.9 |
| 10 million | 22.6, 22.3, 23.3 | |
| 200 million | 21.1, 21.2, 21.1 | |

Equal shards all split at once, so their cost depends on where the count falls between two doublings. Unequal ones
hold it steady. Under about 4 million keys the budget is missed: 128 shards leave half a page unused in each class,
which is 10 to 14 MiB in all.

## Huge pages
10 million keys, one core:

| | get | 8 gets | 8 gets, prefetched | writes over 1 ms in the first pass |
|---|---|---|---|---|
| small pages | 978 ns | 8.3 µs | 4.7 µs | 12 |
| huge pages, faulted in by the writer | 994 ns | 7.6 µs | 3.2 µs | 518 |
| huge pages, faulted in ahead (chosen) | 1,041 ns | 7.2 µs | 2.8 µs | 41 |

A wrong guess: huge pages did nothing measurable for a single get. They pay once misses overlap. Faulting them in on
the writer's time is what would have broken the limit on pauses.

## At 200 million keys
Two runs, the second with the seeded fingerprint (below) and a load average above 30. They do not isolate its cost.

| | first | second |
|---|---|---|
| gets a second on 8 cores, uniform | 5.8 million | 4.2 million |
| the same, absent keys | 11.5 million | 8.1 million |
| the same, all of one key | 14.6 million | 11.9 million |
| 8 gets on one core, plain / prefetched | 6.7 / 3.7 µs | 11.5 / 7.9 µs |
| overwrite with another size | 1.7 µs | 2.9 µs |
| of 200 million inserts, over 100 µs / over 1 ms | 6,241 / 454 | 13,254 / 3,006 |
| of 200 million shrinking overwrites, the same | 49,128 / 3,178 | 14,183 / 1,085 |

No operation does work that grows with the table, yet up to one write in 4,000 took over 100 µs. How much of that is
the scheduler, and how much the kernel splitting huge pages as memory is returned, was not separated.

## A seeded fingerprint
The first version remixed the caller's unseeded hash. Keys with equal xxh3 hashes can be constructed, remixing keeps
them equal, and about 1,800 of them fill a leaf that cannot split. That write would fail on every replica. The
caller's hash now chooses only the shard, and the index uses `hash/maphash`.

## Small tables

A small table pays more. At 69c5cb4, one run of
`go test ./internal/data/table -run xxx -bench 'Table/get$' -v -keys N` gave, in bytes a key as loaded and after two overwrites with other sizes: 22.1 and 22.5 with 20 million keys, 23.5 and 24.6 with 4 million,
and 30.5 and **34.8** with one million, where the aim is 32.
