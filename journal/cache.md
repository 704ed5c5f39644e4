# The cache in the Go client and the edge

## The problem

More read capacity meant another full copy of the data. A node can lend keys under sub-leases (R25). This page is about the other end: where replies are kept, when a hit may be taken, and when caching pays.

## Where the entries live

| option | verdict |
|---|---|
| A Go map of pointers | The collector would scan millions of objects in the application's process. Not built. |
| The node's table | It maps memory by hand, and its reads take a lock on any processor but amd64. It cannot drop by tag. Not built. |
| **A log of 64 KiB segments that never change, and an index of atomic words** | Chosen. A paused read keeps its segment alive, so it needs no second look. |

A key may have thousands of cached answers, as with `SISMEMBER`. Each counts only while its key has an *anchor* with the same serial, so one drop voids them all.

The price of the Go heap is the collector's headroom. An edge with a full cache of 200 MiB took 464 MiB. It now lowers `GOGC` as the cache fills, and took 320. That run was also slower, at 47,000 reads a second against 65,000 (8 KB values, a third of them misses; one run each, on a busy machine).

## Hits in turn

A hit behind a miss must wait for it, or a pipeline could show a new value and then an older one.

| option | verdict |
|---|---|
| Hit only while the connection is idle | A connection that always has a read in flight would never hit. Not built. |
| Send each miss in its turn | One round trip for each. Not built. |
| **Fetch misses side by side only to fill the cache, and take everything as a hit in its turn** | Chosen. No reply to a fetch reaches the client, so fetches need no order. |

A read that still misses takes all that are queued to one node. If that happens often, the connection stops fetching for a while.

A Go `Handler` that sends again would recurse without end on hits. Such a chain now moves to a new goroutine.

## When it pays

A sub-lease costs 80 requests a second. A table of recent misses counts repeats, and a parent is asked only once those exceed that rate. It rests after 2 s with fewer hits than renewals.

A wrong guess: that hits alone could judge a trial. A client reading 250 of 10,000 keys a second failed its first trials, and after 150 s still missed 21%. Repeats that were kept now count too, and it misses under 15%.

## A flood of misses

Renewals share the connection of the misses, because a grant that passes a loan spoils it. But when a sub-lease lapses, all reads miss, and the next renewal waits behind them.
A client made 550,000 hits a second, and its node was frozen for 200 ms. It had no more hits in the 7 s that the run had left.

| option | verdict |
|---|---|
| Always renew on a second connection | It would halve the caches that a node's 10,000 connections can serve. Not built. |
| Put renewals first in the client's buffer | The line is in the kernel's buffers too. Not built. |
| **Open a second one when a renewal is late behind 256 commands, and use it until they have gone** | Chosen. The same client had 472,000 hits in the second second, and then 520,000 or more. |

A cache that seldom hits still costs a little. This is `steady` at 200,000 keys a second, with three nodes on four busy cores:

| cache | hits | nodes' cores | generator's cores | median read, ms |
|---|---|---|---|---|
| none | | 1.21, 1.31 | 0.86, 1.03 | 0.72, 0.45 |
| 256 MiB, 10 s old | 47% | 1.18, 1.19 | 0.98, 1.04 | 0.23, 0.20 |
| 1 MiB | 27% | 1.42 | 1.13 | 0.50 |

## What a hit costs

With 200 caches of 20,000 keys, every lookup waits for main memory. On a busy machine, two runs each, in ns (`BenchmarkHitInMainMemory`):

| each row adds to those above, unless it was not kept | `GET` | `MGET` of 8 |
|---|---|---|
| at first | 1,711, 1,467 | 8,768, 7,949 |
| fewer parts in a small index | 1,239, 1,326 | 8,278, 7,979 |
| no header for each segment, by `unsafe` (not kept) | 1,308, 1,230 | 7,658, 8,247 |
| the keys' loads overlap | 1,283, 1,262 | 2,350, 3,385 |
| huge pages (not kept: they need memory mapped by hand) | 855, 872 | 1,909, 2,551 |
| no array of two pointers in the overlapping loop | 1,327 | 1,841 |

The last was a surprise. Copying that array made each load wait for the one before. The loop fell from 21% of a `players` profile to 10%.

`QueueAll` overlaps the loads of up to 32 reads, and reads the clock once for them. We did not time those two apart.

## Measurements

These are from an idle virtual machine with 32 cores, by `internal/lab/cases/caches.sh`. Each is one run, unless it says otherwise.

**A hit among 1,000 keys**, at abffd413. All were hits.

| | ns on one core | millions a second on 32 |
|---|---|---|
| `AppendGet` | 160 | 152 |
| `Get`, which allocates the value | 226 | 22 |
| `Send` of `GET` | 314 | 65 |
| `Send` of an `MGET` of 8 | 1,169 | 19 |

So `Get` misses the aim of 200 ns. It probably scales badly because the benchmark's tiny heap is collected all the time.

**Rates**, with 20 million keys and 25,000 writes a second on `kestrel`. Five nodes and their network had six cores (eight at 780a70a), and the generator the rest. Every answer was checked, and none was wrong.

| | commit | keys a second | hits | read p99, ms | write p99, ms |
|---|---|---|---|---|---|
| `players`, 25 million offered, 85 clients by `Queue` | 780a70a | 17.9 million | 99.90% | overloaded | overloaded |
| the same, 45 clients by `QueueAll` | abffd413 | **25.0 million** | 99.87% | 7.6 | 377 |
| `players`, 15 million offered, 1,000 clients | 780a70a | did not keep up | | | |
| `steady`, 3 million offered, 10 clients | abffd413 | 3.0 million, and 240,634 requests failed | 8.9% | overloaded | overloaded |

All are void for latency: in the second, the generator used 25.4 of its 26 cores, and was 7.4 ms late at p99.
`steady` has no usable figure. That run came before the change in "A flood of misses", and had no control without a cache.

**A miss by way of the edge** adds more than the 0.3 ms that we aimed for. Workload `cold`, 20,000 keys a second in one region, 1 to 4% hits, three runs in turn, in ms:

| | p99, direct | by the edge | median, direct | by the edge |
|---|---|---|---|---|
| `pool` | 1.04, 1.09, 1.18 | 1.60, 1.65, 2.76 | 0.39, 0.40, 0.42 | 0.71, 0.73, 1.02 |
| `in-order` | 0.83, 0.94, 1.01 | 1.33, 1.88, 1.45 | 0.32, 0.33, 0.36 | 0.60, 0.79, 0.62 |

**Many caches at one node**, beside 25,000 writes a second. *Frozen* is for half of every second.

| caches | nothing pinned (780a70a): node's cores | write p99 | node on 8 cores, the other four on 8 (abffd413): cores | write p99 | hits |
|---|---|---|---|---|---|
| 0 | 1.76 | 301 | 1.43 | 302 | |
| 1,000 | 2.25 | 306 | 2.59 | 424 | 99.3% |
| 1,000, frozen | 2.57 | 313 | 1.92 | 1,044 | 97.7% |
| 5,000 | | | 7.41 | 5,468 | 8.3% |

So 1,000 caches cost 0.5 to 1.2 cores, and 5,000 overload eight. A node refuses connections beyond 10,000.
**That caches leave write p99 alone is not shown.** The two series disagree, and all their runs are void. The pinned one probably measured its own generator, which had four cores and times a write from when it was due.
We repeated it six times on fresh clusters, on a machine whose host was short of processors. With **no** flock, five runs had a write p99 of 7.3 to 9.0 s. In all six, that was the generator's own lateness
plus 300 to 316 ms, and no receipt waited for a cache. The runs with a frozen flock were cut short. In the one that got far enough, no receipt waited either, nor did any beside 300 frozen caches on a busy machine.
The generator now has eight cores, and the case prints its lateness. It has not been run since.

**Clients of one edge**, by `redis-benchmark` on five busy cores that also ran the cluster:

| connections | reads a second | edge's cores | MiB | hits |
|---|---|---|---|---|
| 100, in pipelines of 32 | 1,312,000 | 1.04 | 48 | 100% |
| 1,000 | 130,000 | 0.78 | 58 | 100% |
| 9,900 | 63,000 | 0.37 | 189 | 98% |

## Faults

`perch verify` passed for 30 s with 60 faults of edges and 14,103 judged reads from them. A cache made to ignore its sub-lease failed it within 15 s.

Five stock clients with default settings went through a caching edge while its nodes were frozen, killed, stopped and cut off, beside about 2,000 other writes a second. In two runs nothing failed or was wrong, and the slowest quiet read took 24 ms.
At first some took 300 ms. That was the test's fault: they shared a connection with reads that waited for writes.

A client now leaves a node as soon as that refuses a sub-lease for want of a lease. That test showed no gain from it.
