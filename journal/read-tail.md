# Why writes slowed the reads that they never held

One node on four cores, with 100,000 reads and 25,000 writes a second, had three times Redis's read p99. `PING` was as slow. The node
used about one core of the four. Figures are from a 32-core AMD EPYC virtual machine that ran nothing else, unless they say *Intel*,
which is a busy one with eight cores kept free. The client is `in-order`. Times are in ms, and include up to 0.25 of the generator's own tick.

## The cause
We gave the reading goroutine a named thread, recorded the kernel's scheduler with `perf record -e sched:sched_switch -e sched:sched_waking -e sched:sched_wakeup`,
and added up every wait of that thread over 0.3 ms. One trace of 5 s each:

| ms lost, and in how many waits | short time slice only | as it is now | the same, with a collection every second |
|---|---|---|---|
| woken behind another of the node's threads **while a core was idle** | 64 in 89 | 2 in 4 | 6 in 10 |
| preempted by one of them that had just woken | 55 in 111 | none | 2 in 2 |
| woken on an idle core, which was slow to start | 4 in 10 | 1 in 1 | 1 in 3 |
| waiting for Go's scheduler or a lock | 1 in 2 | under 1 | 6 in 6 |

So for 2.4% of the time the reader could have run, and the kernel had put it in a queue. The thread ahead of it was most often inserting into Pebble's write buffer.
Redis has one thread, and so nothing to queue behind. That also explains why an echo server on the node's cores was delayed.

We did not find which rule of the kernel passes over the idle cores. Linux does not count a virtual processor as available while its host has it off the real one, and
this kernel also has a setting that packs threads onto few processors. On real hardware the effect may be smaller.

The second cause was the collector. The live heap is only 25 MB and the write path allocates 100 MB a second, so it ran every second, on all cores, for 3 to 7 ms.
That cannot move p99, which is why `GOGC=off` had seemed to clear it. It does move p99.9.

## What was tried
These were switches in a prototype. Each cell has three runs, with one or two million keys and three servers side by side. All but the first row have a rare collector.

| | read p99 | p99.9 |
|---|---|---|
| as it was: a worker waits in Go's poller | 2.24, 1.92, 2.07 | 4.7, 3.4, 4.1 |
| a rare collector | 1.99, 2.00, 1.97 | 4.2, 4.3, 4.1 |
| short time slices for all threads | 1.48, 1.54, 1.69 | 3.3, 2.9, 2.9 |
| the worker blocks in `epoll_wait` | 1.86, 1.64, 1.58 | 3.9, 3.0, 3.3 |
| and has a short slice | 1.35, 1.29, 1.16 | 2.8, 3.6, 2.7 |
| and there are two such workers | 0.81, 1.12, 0.96 | 2.6, 4.1, 2.3 |
| one, with the other threads `SCHED_BATCH` | 0.96, 1.05, 0.91 | 2.8, 3.6, 2.3 |
| two, likewise | 0.81, 0.85, 0.83 | 3.7, 2.7, 3.2 |
| one, with a short slice and nice −10 | 0.71, 0.73, 0.76 | 1.7, 2.0, 2.3 |
| **two, with all three settings** | 0.68, 0.68, 1.49* | 1.7, 1.5, 4.7* |
| one, on a core that no other thread may use | 0.68, 1.20, 0.76; then 0.58, 0.62, 0.95 | 2.2, 3.6, 1.6; then 0.9, 1.3, 3.1 |
| Redis 7.0 | 0.61, 0.66, 0.63; then 0.67, 0.66, 1.79* | 1.3, 1.9, 1.8; then 3.4, 3.1, 4.8* |

In the runs with a star the host was busy, and the generator late.

A core of its own is as good, and needs no privilege. We did not take it because it costs a small machine a quarter or half of its cores for writes, and because
two nodes on one machine would choose the same core. The earlier trial of a pinned thread probably failed because that thread was still woken through Go's poller, by another.

## What was built
- **Dedicated workers** (`poll/dedicated_linux.go`) block in the kernel while input keeps coming. There are two under a light load, one for many small packets, and up to one for each core for large ones.
- **`sys/priority`** boosts their threads, and only while they are idle half of the time. So a flood of reads takes no more from the protocol's loop than before.
- **The boost follows the goroutine**, which is not locked to a thread. Go preempts a goroutine every 10 ms, and a locked one then waits for an ordinary thread to hand it a processor.
- **A socket stays with the workers** when input comes during its round. It used to go to the connection's goroutine, whose thread has no boost.
- **A busy heap gets room for 8 s of allocation**, up to 512 MiB or a quarter of its share (`node/memory.go`). That is the price in memory. A quiet node takes none of it.

## CPU for each read
At 16 a packet the kernel was 40% of a profile, and the table 20%. Each key took its shard's lock three times: for two stages of prefetching, and to read.
Taking a shared lock writes to it, so on several cores each was a cache miss.

- **Reads of the table now write nothing** (`table/optimistic.go`). They check a version afterwards. [table.md](table.md) had rejected this for arm64's sake, so there they still take the lock. Prefetching takes none anywhere.
- **Connections borrow the room for parsing and for replies** (`server/room.go`). With 200 connections, each one's own had left the cache by its next packet.
- **A worker reads a key or two from cached files itself.** [client-edge.md](client-edge.md#reads-of-the-disk) had rejected this because other connections waited behind the one worker. Now there are two.
  On *Intel*, with 10 million keys in `--memory 1GiB` and `redis-benchmark -c 8`, a read went from 42-44 µs to 23-24, and read p99 on `steady` from 1.9 to 0.9. The rate of those eight connections fell from 53,000 a second to 44,000.
  A disk that hangs can keep two workers, which are replaced within 40 ms.

At one a packet, nine tenths of the cost is the kernel's, and the same for Redis. `io_uring` would save only the entries into it, which were 1% of the profile. It was not tried.

## How the others do it
| | its way | here |
|---|---|---|
| Valkey | I/O threads parse and send, and spin while they wait. One thread runs all commands, and prefetches a batch's keys. An operator can pin each kind of thread. | We had the prefetching. Spinning would buy latency with the CPU that we count. |
| Dragonfly | Keys and connections are divided among threads that never block. Background work is a fiber that yields. | Pebble's work cannot be made to yield, so the kernel has to preempt it. Dividing keys would add a hop between threads to most reads. |
| Garnet | The thread that receives a packet runs it on shared memory, under epochs in place of shared locks, with pooled buffers. | The nearest to ours. We took the last two ideas, with versions in place of epochs. |

## Results
[performance.md](../docs/performance.md#one-node-beside-redis) has them. These did not go as we expected:

- **Letting the finisher call the worker back**, in place of waking the receiver when a `tagged` connection is busy with replies to writes, gained nothing: p99 0.73 against 0.70. It was not kept.
- **Workers that read the disk halved its peak rate** for 50 connections, as one of them did all the reading. Keeping only eight such reads in a round did not help. Now a ninth turns them off for 100 ms, and the rate is back.
- **At its peak on four cores, the first version was often slower than the first release**: 35,000 to 46,000 reads a CPU-second at one a packet, against 41,000 to 62,000, on a busy host. We suspect that dedicated
  workers, which wake for every packet, made the others' rounds smaller. So none is dedicated for 20 ms after a whole round. That was measured only on *Intel*,
  in turn with the first release: 105, 112 and 96 thousand against 113, 107 and 98, and at 16 a packet 921, 909 and 894 against 864, 889 and 843. So all the work on CPU gained 2 to 7% there, and nothing at one a packet.
- **Without the right to a lower nice value**, p99 was 0.61 in one sitting, and 1.96 in another with a second node beside it. The prototype's rows suggest about 0.85.
- **Reading without the lock did not lower the CPU** of 5 million keys a second on eight cores, which was 6.2 cores before and 6.3 after. It came with a p99 of 4.1 to 4.6 in place of 9 and more, but on a quieter host. That load was not profiled.
