# Keeping the hot set

Once the table has been full, a new key is on probation. It stays only if it misses again soon after it has left. When the hot set moves, a contest suspends that. `table/probation.go` and `contest.go` have the design.

## The problem

The table evicted by a clock alone. A client that read every key once turned it over, and so did writes that fall evenly.

## Measurements

A table of 32 MiB, with room for a tenth of 3 million keys. These are the shares of reads that hit, in percent.

| | Zipf 0.6: clock | probation | Zipf 0.99: clock | probation |
|---|---|---|---|---|
| steady | 25.3 | 31.5 | 76.8 | 80.1 |
| the 100,000 reads after a scan of all keys | 11.2 | 33.4 | 55.2 | 74.7 |
| the 100,000 after all popular keys change | 7.5 | 5.1 | 54.4 | 52.8 |
| the next 100,000 | 15.5 | 7.8 | 64.1 | 57.6 |
| the next 300,000 | 23.7 | 12.1 | 69.9 | 63.3 |
| the next 500,000 | 25.4 | 18.4 | 75.1 | 68.4 |
| the next million | 25.2 | 25.6 | 77.1 | 73.1 |

**Probation alone follows a move about four times as slowly.** The hottest keys hit at once, but the long tail must miss twice, and needs about five times as many reads as the table has entries. That is seconds for a small node under load, and minutes or more for a large one. We chose it since scans and even writes are daily events, and a change of every popular key is not. No policy could beat 40% at Zipf 0.6.

## The contest

A scan and a move both bring many new keys. Only in a move are those read again, and more often than the keys that they would replace. So the table keeps a sample of both kinds for a while, and compares them.

`BenchmarkHotSet` has the same table, with another way to draw keys. One run each.

| | Zipf 0.6: clock | probation | **contest** | Zipf 0.99: clock | probation | **contest** |
|---|---|---|---|---|---|---|
| steady | 25.3 | 31.5 | 31.0 | 76.9 | 80.4 | 80.2 |
| the 100,000 reads after a scan | 11.1 | 33.1 | 31.7 | 55.3 | 75.6 | 72.6 |
| the 100,000 after a move | 13.5 | 11.5 | 12.6 | 56.0 | 54.6 | 55.9 |
| the next 100,000 | 19.5 | 13.7 | 16.6 | 65.7 | 59.3 | 63.5 |
| the next 300,000 | 24.8 | 17.5 | 22.3 | 70.8 | 64.5 | 70.1 |
| the next 500,000 | 25.1 | 22.8 | 25.1 | 75.5 | 69.6 | 74.2 |
| the next million | 25.2 | 28.0 | 29.0 | 77.1 | 73.9 | 76.5 |

It is at most three points behind the clock, where probation was seven.

The first draft lost up to half of the hot keys to a scan that followed a move. There were three causes:

- The score lags. A newcomer now also needs a pass, and only keys that return to their ghosts bring those.
- The contest moved the clock's own hand, which then came round to hot keys before they were read again. It has a hand of its own.
- When writes began, their line took its room from the hot set. That alone had left the old test close to failing by chance. Fetched keys now hold most of that room until then.

We also suspected the sweep's forced evictions. Limiting those changed nothing.

## Evictions off the applier

On five machines with 100 million keys, the applier spent half of its time in `Put`, and the cluster carried 100,000 of 275,000 writes a second.

| one node, 100 million keys in 1,792 MiB, 100,000 writes a second; one run each on a busy machine | `Put`, µs |
|---|---|
| 6106633 | 2.0 |
| a dozen evictions at a time, with their cache misses overlapped; the applier's own prefetching improved too | 1.3 |
| a goroutine that keeps a 64th of the table free, and no look at the ghosts for a write | 0.4 |

The evictor takes 0.9 µs a write on another core. A trace also showed the applier asleep on shard locks: Go's `RWMutex` parks at once, and hands the lock to a reader that has yet to wake. Both sides now spin first. That gain was not measured by itself.

A blind write must enter the table. Its set is unsorted until it is written, so no read could find it there.

## Many writes and few reads

With shares, a node puts all of the cluster's writes in its table, and gets a thirtieth of the reads. On 30 servers three in five `in-order` reads waited behind a miss, and a quarter of the evictor's time was in the clock's sweep, which even writes should never need.

Written keys had one line. Generations of pins come in runs of thousands, and an old one seems pinned again when its turn comes round. So the line's front was often pinned while plenty behind it could go.
Each look that failed there made room by the clock's hand, which then came round before a popular key had been read again.

`BenchmarkReadsAmongWrites` has that node's proportions in 32 MiB: 8 or 16 even writes to a read, which stay pinned for one to two seconds. These are the reads that miss in the tenth minute, in percent. One run each.

| | Zipf 0.99: no writes | 8 to a read | 16 | Zipf 0.6: no writes | 8 | 16 |
|---|---|---|---|---|---|---|
| one line | 26.9 | 42.6 | 47.6 | 79.8 | 87.3 | 89.6 |
| one line that may take half of the table, in an earlier draft of the benchmark | 26.3 | 46.6 | | 78.7 | 90.2 | |
| **a line for each generation** | 26.8 | 28.5 | 29.6 | 79.5 | 79.5 | 80.0 |

Our first guess was that the line overflowed, and the second row tried that. A longer line only had more that seemed pinned. To admit every fetched key, as if the contest were always won, gained one point more without writes, and nothing with them.

## What failed

- **Counting reads during probation**, as S3-FIFO does, was not built. A fetched key is always read once more, and a record has no spare bit to tell that read from a second.
- **One line for fetched and written keys.** Unsaved writes are pinned, and on a small node they could fill the line, and leave a fetched key no time.
- **One place for each ghost** lets two keys that are read in turn wipe out each other's. Places now have eight. That raised the survivors of a scan only from 72% to 75%. The rest were hot keys that were still in the line, since nothing else had moved it on.
