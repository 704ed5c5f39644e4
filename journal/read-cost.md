# What a local read costs, and why writes lengthened its tail

The targets were 1.5 times Valkey 9's reads from a CPU-second, and a read p99 within 1.5 times Valkey's under 25,000 writes a second. **The first is missed.** [reads-beside-writes.md](reads-beside-writes.md) has later figures.

Figures are from four cores of a 32-core AMD EPYC virtual machine with a load of 40 to 130, unless they say *idle*. Two runs of one binary differ there by a fifth.
So changes were judged by the share of a profile that lies outside the kernel, since the kernel's work for a packet stays the same.

## The roofline
A server in C that counts requests and sends a fixed reply, with no parser and no table, on one core, with 120 connections. In µs of CPU for each read, the median of three:

| client threads | requests in a packet | that server | Valkey | ratio |
|---|---|---|---|---|
| 1 | 1 | 8.3 | 10.9 | 1.3 |
| 1 | 16 | 0.49 | 1.21 | 2.5 |
| 3 | 1 | 8.6 | 10.1 | 1.2 |
| 3 | 16 | 0.44 | 1.36 | 3.1 |

The measure is the geometric mean of both depths, with no writes and with 10,000 a second. So 1.8 to 1.9 is what a server gets that does nothing, and whose writes are free.
Perch syncs its writes and Valkey saves none, and all of a server's CPU counts.

| ratio to Valkey | 1 a packet | 16 | 1, with writes | 16, with writes | mean |
|---|---|---|---|---|---|
| 18a8f9c, one client thread | 0.85 | 1.24 | 0.70 | 0.83 | 0.89 |
| the same, an hour later | 0.94 | 1.18 | 0.72 | 0.96 | 0.94 |
| 6f43c79, in turn with that | 0.92 | 1.43 | 0.63 | 0.84 | 0.91 |
| about ceba7f7, three client threads, as on a larger machine; no baseline | 1.04 | 1.55 | 0.85 | 1.03 | 1.09 |

So the mean shows no gain here. Only 16 a packet without writes is clearly better. The cases with writes may be worse, and we do not know why, or whether that is noise.
The whole write path changed between those commits too. Turning the dedicated worker off made no difference that we could see: 16 to 22 µs at one a packet, against 20 to 21, and 32 in a run at a third of the usual rate.

## Where the time goes
Shares of a profile without writes, scaled to a typical run, in ns for each read:

| | 1 a packet | 16 |
|---|---|---|
| the kernel wakes the client | 2,100 | 90 |
| the rest of sending, which on loopback includes the client's receiving | 5,400 | 350 |
| receiving, and `epoll` | 1,000 | 80 |
| the table: two cache misses, each with a miss in the table of pages; hashing; copying | 300 | 160 |
| parsing, and finding the command | 200 | 80 |
| the gate and the clock | 250 | 50 |
| the command, its reply, the connection, the round and entering system calls | 1,250 | 190 |
| in all | 10,500 | 1,000 |

With 10,000 writes a second, in packets of eight, a quarter of the core goes elsewhere. Syncing the log takes 5%, the loop 5%, the writers' connections 5%, saving 4%, and Go's scheduler and monitor 6%.
In a later profile, at one a packet and with one client thread, it was 37%. Most of that is paid for each slot, and not for each write, so fewer and larger slots at such rates are the next thing to try.

## What gained
Each row takes one change out of the final code. The figure is the percentage outside the kernel, in two runs.

| | 1 a packet | 16 |
|---|---|---|
| before any of them, one run | 23.2 | 53.5 |
| **all** | 16.4, 18.1 | 43.4, 42.5 |
| without groups | 21.7, 23.7 | 41.2, 47.0 |
| with the hidden miss | 18.3, 19.6 | 51.0, 48.9 |
| flagging each entry as read, although the table is under half full | 16.5, 19.0 | 45.2, 45.0 |

- **Groups.** A worker receives from connections until it has 32 keys, prefetches them together, and then answers. With groups of 256 keys the first had left the nearest caches again.
- **The hidden miss.** Go checks a pointer to a large array by reading its first byte. So each read touched the start of its 16 KiB leaf, a third miss that no line of code asked for.
  We first blamed the flag, whose atomic write is on the next line. `perf annotate` showed the truth.
- **No lock for prefetching.** By itself it took 16 keys from 4.3 and 6.7 µs to 4.0 and 3.1 in the table's benchmark. In the server it gained nothing, until the hidden miss was gone.
- **No lock for reading** (`table/optimistic.go`, from 4f822e3). On one core it gains nothing, and may cost a few percent. On four, a prefetched key went from 260 to 200 ns, and from 280 to 195 with skewed keys.
  Our first benchmark, without prefetching, showed no gain, and we nearly left it out. Only amd64 has it, so [table.md](table.md)'s objection stands for arm64.

## What did not
- **Counting local reads once for each packet** saved about 1%. But a connection that waits for a builder then has reads that nobody has counted, and a test noticed. Taken out.
- **Reno in place of BBR** for clients' sockets gained nothing in the C server.
- **Sending replies in the order of their clients' cores** saved the C server a fifth at one a packet (6.9 µs against 8.6), since a client's thread then sleeps less often. It helps only clients
  on the same machine that share threads, as a benchmark's do. Not built. The edge might gain by it.
- **A path for `GET` alone** would save about a tenth at 16 a packet, by the profile, and be a second copy of the rules. Not built.

## The tail under writes
4f822e3's `journal/read-tail.md` traced the kernel's scheduler. For 2.4% of the time the reading thread was queued behind another of the node's threads, or preempted by one, often while a core was idle.
It had a worker wait in the kernel itself, with a short time slice and a lower nice value while its load is light. Its p99 fell from 2.0 ms to 0.7, where Redis had 0.6.
That was brought over, with `compare one-node`, and [taken out again](runs/runs-on-rough.md#dedicated-reading-threads-made-reads-slower). A socket also stays with the workers when input comes during its round.

Here, on three cores with 60,000 reads and 25,000 writes a second, most steps were void. Those that were not had a p99 of 2.9 ms before, 0.73 with such workers, and 0.62 and 0.67 with their priority too.

Two of its parts cost more elsewhere than they gained. Both are in 3472cc2. Medians of four runs, on cores that other processes also used:

| | one client's writes: p99, ms | 50 clients' reads: CPU, µs | at 20,000 a second: CPU, µs | and p99, ms |
|---|---|---|---|---|
| a worker waits in Go's poller | 9.1 | 13.0 | 24.1 | 4.8 |
| **one dedicated worker** | 7.9 | 12.1 | 21.9 | 1.6 |
| two | 8.4 | 16.6 | 28.6 | 1.3 |
| two, and all other threads `SCHED_BATCH` | 18.1 | 15.3 | 28.0 | 3.1 |

A thread under `SCHED_BATCH` preempts nobody when it wakes, and a write wakes four. On an idle machine that had not shown.

Not brought over, and not measured again: more room for a busy heap, which moved only p99.9 and costs up to 512 MiB; buffers that connections borrow; and workers that read the disk.
