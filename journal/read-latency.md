# Where a local read's millisecond went

4277865 was reported at a read p99 of 0.34 ms on a clean `kestrel`, and we measured 1.2 to 1.6 for later versions. Had the node, the generator or the emulator become slower?

Unless they say otherwise, figures are p99 in ms, from a 32-core AMD EPYC virtual machine that ran nothing else. Runs lasted 3 to 6 s, so single figures are noisy.
The load is `steady` with `in-order` clients, 200,000 keys, 20,000 reads and 2,000 writes a second. *Pinned* gives each node four cores.
The *probe* is an independent client in C. It spins on one core, and sends 5,000 or 10,000 `GET`s a second of absent keys, open loop, beside that load.

## The old figure does not reproduce
Worst region, in two sittings. Each version ran its own emulator.

| nodes | | old generator | new generator | probe, in those four runs |
|---|---|---|---|---|
| 4277865 | unpinned | 1.79, 1.66 | 1.81, 1.64 | 0.74 to 0.88 |
| 6106633 | unpinned | 2.58, 2.75 | 2.27, 2.05 | 0.78 to 1.38 |
| 4277865 | pinned | 1.72, 1.24 | 2.96, 1.09 | 0.76 to 2.71 |
| 6106633 | pinned | 3.20, 2.16 | 1.43, 1.48 | 1.08 to 2.57 |

So the generator had not become slower, and the node only somewhat. We do not know on what machine 0.34 was seen. This one's kernel packs threads onto few processors,
so a thread that wakes often queues beside idle cores. Both the node and the generator lost time that way, and each has been mended.

## The node
One worker now waits in `epoll_wait` itself, while clients get replies. Each node of one cluster ran another variant, so all met the same host.
These are the probe's figures: the range of six pinned runs, and the median of twelve unpinned ones on a more crowded host.

| | pinned | unpinned |
|---|---|---|
| waits in Go's poller, as before | 0.30 to 1.53 | 1.26 |
| waits in the kernel | 0.36 to 1.50 | 1.19 |
| and has a time slice of 300 µs | 0.31 to 0.61 | 1.09 |
| **and nice −20** | 0.22 to 0.30 | 0.78 |
| `SCHED_FIFO` in place of both | 0.18 to 0.24 | 0.64 |

The third row is what a node gets without privileges. We did not take the last: Go's runtime spins with `sched_yield`, which under that policy never yields to the thread that it waits for.

[An earlier dedicated worker](runs/runs-on-rough.md#dedicated-reading-threads-made-reads-slower) made reads slower. This one is alone, has a higher priority, and yields by `runtime.goyield`,
where that one called `Gosched`, which wakes another thread. We did not find which difference counts.

The cost is one more of Go's processors, and 4 to 8% more CPU in the runs below. A write that arrives among reads wakes another thread for the loop. Write p99 on `kestrel` stayed at 296 to 298.

One node on four cores, with 30,000 reads and 25,000 writes a second from probes, one a packet. The servers ran side by side, twice, on a crowded host:

| Valkey | 4277865 | as before | short slice | and nice −20 |
|---|---|---|---|---|
| 0.41, 0.71 | 1.71, 1.57 | 1.89, 1.63 | 1.01, 1.27 | 0.80, 0.98 |

## The generator
With the nodes mended, the probe saw 0.34 and 0.39 in the worst region, and `perch bench` 1.38 and 1.50 in the same runs. One goroutine sent every region's requests, and each reply woke another.
A tick of 50 µs, or one or two processors, lowered its lateness but not its p99. A higher priority took its unpinned lateness from 1.7 and 1.5 to 1.0 and 0.5.

Under a light load each region now has one thread, which sends each request at its own instant and takes the stock clients' replies itself.
**That changes the measure, and not the server.** Compare versions under one generator.

## Both together
Worst region, pinned, under the new generator, in two runs. The host withheld processors from the unpinned runs, which are void.

| nodes | reads | `PING` | probe |
|---|---|---|---|
| 6106633 | 2.37, 0.68 | 2.04, 0.60 | 2.92, 0.50 |
| b92f983 | 0.66, 0.57 | 0.69, 0.49 | 0.37, 0.35 |

`tagged` clients gain little from the new generator: 0.64 against 0.69 pinned, and 1.43 against 1.50 unpinned. Their replies still go through Go's poller.

`compare one-node`, with 100,000 reads and 25,000 writes a second on four cores and a million keys. Three steps of 2 s, none void. The generator's tick adds the same to each, which flatters the ratio.

| | read p99 | over Valkey | p99.9 | cores |
|---|---|---|---|---|
| Valkey | 0.52 (0.49 to 0.52) | | 1.41 | 0.33 |
| 6106633 | 0.71 (0.66 to 0.77) | 1.37 | 2.59 | 1.40 |
| b92f983 | 0.61 (0.56 to 0.62) | 1.17 | 1.06 | 1.43 |

**At 275,000 writes a second no gain has been shown, and there may be a loss.** With four cores a node, one run had reads at 24, `PING` at 8.9 and writes at 380.
In other sittings 63e7c3c, before the dedicated worker, had 6.7 to 13.6, 4.4 to 7.6 and 316 to 323. The two have not been run in turn. The extra processor is a suspect, as spare threads did harm there.
A second run was void: reads 56, writes 1,025, and the probe 1.2 to 7.7.

## Reads for each CPU-second
Sending is 68% of a node's time at one read a packet, and 45% at 16. On loopback that includes the client's receiving, and waking the client alone is 17% at one a packet.
So [the earlier roofline](reads-beside-writes.md#where-the-time-goes) stands, and **1.5 times Valkey is still missed**. Outside the kernel no function takes over 5%.

- **A series.** Like reads of one packet pass the gate together, as an `MGET` does (`server/series.go`).
- **Prefetching a connection's own state**, during the system call before its turn. With 120 connections it had left the caches.

We did not time the two apart. Before and after ran at once on one core of a busy machine, three times. In µs a read:

| | before | after |
|---|---|---|
| 1 a packet | 10.6, 12.3, 10.6 | 10.5, 12.7, 10.1 |
| 16 | 1.54, 1.55, 1.15 | 1.26, 1.40, 1.13 |

A shortened measure, with 3 million keys and the three servers side by side, gave these ratios to Valkey. Each is from two runs of 2 s. The write path changed between the commits too.

| | 1 a packet | 16 | 1, with writes | 16, with writes | mean |
|---|---|---|---|---|---|
| 6106633 | 0.97 | 1.12 | 0.56 | 0.79 | 0.83 |
| b92f983 | 1.05 | 1.21 | 0.63 | 0.91 | 0.92 |

In one earlier run, before these two changes, 4277865 was dearer without writes (13.6 and 1.77 µs against 12.5 and 1.31), and cheaper with them (28.8 and 2.06 against 36.6 and 2.97).

The cases with writes lose most. There a node switched threads 9,700 times a second for 6,000 writes. Syncing took 5% of it, Go's scheduler 7%, and faulting in a young heap 7%.
Not tried: spare threads only during compactions, a profile-guided build, and handing a record's address from the prefetch to the read.
