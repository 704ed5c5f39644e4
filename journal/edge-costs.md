# What an edge costs: misses, memory, and a node's connections

Unless a figure says otherwise, it is from four cores of a busy virtual machine, and from one run.

## A miss

A miss by way of the edge added 0.44 to 1.6 ms to read p99, against an aim of 0.3. **That aim is still not shown.**

A pool's miss passed four goroutines: the poller's worker, the Go client's writer, its reader, and one started for the reply. A line's passed three.
Now whoever has the bytes writes them, if the socket has room (`poll.TryWrite`), which leaves two of each. Sockets to nodes no longer tell the scheduler of their system calls.
Replies to applications that use TLS still get a goroutine.

This is a pool that reads 20,000 keys a second of `cold`, with no hits. Each row has four runs of 2.5 s, in turn. Read p99 was 3 to 10 ms in all rows, and is the machine's.

| | median, ms | edge's CPU, ms | its context switches, thousands |
|---|---|---|---|
| no edge | 0.24 to 0.34 | | |
| 6106633 | 0.38 to 0.46 | 1,588 to 1,642 | 47 to 52 |
| quiet system calls and rarer collections, but every hand-off | 0.34 to 0.53 | 1,172 to 1,412 | 25 to 32 |
| **and no hand-off while under 4 reads are with nodes** | 0.36 to 0.42 | 846 to 1,107 | 16 to 17 |
| the same, under 16 | 0.36 to 0.46 | 887 to 1,080 | 15 to 16 |

So a miss costs about 38% less CPU at that rate. The gain in latency is within the noise.

A wrong guess: that no hand-off is always best. Two thirds of the time is the kernel's, and a send that wakes a sleeping processor is dear. One goroutine pays for those in turn.
The first version had every `Flush` write for itself, and replies too while under 16 reads were away. At saturation it made more packets, and its node used 40% more CPU.
On 32 cores of a crowded host, a pool's median was 2.8 and 3.1 ms, against 2.2 and 2.0 for 6106633, and 0.6 and 0.8 with no edge. An in-order client's was 1.2 and 1.6, against 1.7 and 1.1. All those runs were void.
So `Flush` is as it was, and the edge calls `FlushHere` only while it is calm. That version has not run on 32 cores.

The first `TryWrite` could wait: TLS wrote a second record behind one that had not fitted. Its test found that.

## Reads for each CPU-second

`caches.sh PERCH cost`, with 100 callers and 10,000 keys, in thousands. The edges are 6106633's and the first version above. Misses are with `--cache 0`.

| | go-redis's pool | `valkey-benchmark` | in pipelines of 32 |
|---|---|---|---|
| a node | 70 | 83 | 1,064 |
| an edge's hits | 96, 72 | 74, 60 | 1,181, 1,071 |
| its misses | 44, 41 | 49, 45 | 379, 432 |

Hits take the same path in both, so their difference shows the noise. A hit costs an edge about what the read would cost a node, since both are mostly one `recv` and one `send`.

## Copies and the Unix socket

`valkey-benchmark` on two cores, against an edge and its node on three others of a 32-core virtual machine that ran nothing else, and was still noisy. These are µs of CPU for a command, in three turns, over the Unix socket.

| | Valkey over TCP | over a Unix socket | the edge at 37231b14 | after | its node, after |
|---|---|---|---|---|---|
| a miss | 14.4, 11.6, 17.6 | 8.6, 6.9, 9.7 | 26.0, 21.8, 24.3 | 27.7, 18.7, 25.5 | 6.1, 4.3, 5.7 |
| 16 in a packet | 1.8, 1.1, 1.4 | 1.2, 0.9, 1.3 | 5.2, 3.1, 5.2 | 4.6, 2.7, 4.5 | 2.1, 1.2, 2.0 |
| 100 KB | 39, 29, 41 | 23, 23, 37 | 135, 117, 172 | 84, 72, 84 | 64, 53, 61 |
| 1 MB | 386, 293, 324 | 331, 268, 343 | 1,527, 1,132, 1,299 | 699, 628, 718 | 600, 525, 645 |
| `MULTI` with two `GET`s | 3.6, 2.9, 4.1 | 3.5, 2.1, 2.7 | 11.5, 8.9, 12.6 | 9.4, 8.9, 13.9 | 8.6, 7.2, 11.4 |
| a hit | 11.1, 13.0, 14.1 | 7.4, 8.2, 6.8 | 9.8, 11.0, 9.4 | 9.4, 11.7, 11.9 | |
| a hit over TCP | | | 16.2, 14.2, 15.2 | 15.9, 17.2, 23.7 | |

The changes were measured together, but each row rests on its own:

- **Large values** were cloned, appended to a fresh buffer, and moved within the reader's. Now the socket takes what it can from the reader's buffer, and the rest goes to a buffer that is used again.
- **Pipelines** gain an eighth. A reply whose turn has come is not cloned, memory is billed once for a packet, and a cache that is refused looks for no repeats.
- A few goroutines that send the replies of a node's packet, in place of one for each, gained nothing on a miss (27.0, 18.5, 24.8), and lost at 100 KB (131, 85, 135). That is commit 4895355f.
- A Unix socket wakes `epoll` each time that its client reads. It is now asked for room only while a write waits. On busy cores a hit went from 9.4, 9.5 and 9.9 to 8.1, 8.7 and 10.5, which shows little.

**The targets are missed:** half of Valkey's cost for a hit, and Valkey's for a miss with its node.
Of a hit, the kernel has 49%, Go's scheduler 12%, the cache 10% and the clock 6%. The generator cannot fill the edge, so it sleeps and wakes for a few commands each time. Valkey's own Unix socket gets only 0.5 to 0.7.
Of a miss, the kernel has 39%, and no function of ours has over 2%: it passes `conn`, `sequence`, `relay` and the Go client, and three goroutines. A shorter path for lone reads would be a second copy of their rules.
A `MULTI` has a line of its own, so the kernel's 43% is four system calls for each transaction. To share packets, a node would need a tagged form of it.

## One core for a miss

Profiles at dd46bdd5, over the Unix socket:

| share of the edge's CPU | kernel | scheduler and new goroutines | allocation | cache | clock | the rest |
|---|---|---|---|---|---|---|
| a hit | 50% | 5% | 0 | 11% | 6% | 28% |
| a miss | 39 to 42% | 12 to 18% | 4 to 9% | 3% | 3 to 4% | about 35% |

No function of ours had over 2% of a miss. Yet `GOMAXPROCS=1` saved a fifth. **The dear part of a hand-off is that a request's memory changes cores,** which a profile spreads over all who touch it.

Each step below is µs for a miss with its node: the median of 6 to 12 turns with 50 clients, on two shared cores. Rows were measured at different times, so compare only within one.

| step | Valkey | before | after | |
|---|---|---|---|---|
| Requests and queues are used again, memory is counted in units of 4 KiB, and a miss looks in the cache once | 8.0 | 12.6 | 11.8 | kept; 3.2 to 2.8 with 16 in a packet |
| A read's reply gets no goroutine while under 64 reads are away | 8.0 | 11.8 | 10.7 | kept |
| Requests get none either, by itself | 9.6 | 15.5 | 16.0 | Packets shrink, and the node pays. |
| With that, the applications' workers read the nodes' sockets | 9.0 | 14.5 | 13.8 | It gained as little in an earlier trial. |
| And a round with such a socket does not count toward the size of rounds | 9.0 | 14.5 | 11.0 | kept |
| In place of that, rounds have no bound in time | 9.0 | 14.5 | 10.6 | A few heavy clients would get one core. |
| A worker that waits in the kernel, as at a node | 6.7 | 7.6 | 7.5 | nothing, nor for a hit |

The wrong guess was that one loop gains nothing. A node's socket brings 25 replies, so it passed for a slow one. Rounds then shrank, and hired the second worker that the change was meant to spare.
With cores oversubscribed threefold, the fourth row lost 9%. The kept form was not measured under such a load.
We did not lower `GOMAXPROCS` for a calm edge: a TLS handshake or a collection would then hold up every read.

A node's socket now waits in line with the applications'. So it is in a second `epoll` set too, which a worker reads after each millisecond without rest.
With 5,000 clients on one core, and a median of 32 ms, the sub-lease held: 123 of 500,000 reads missed.

These are Valkey's cost over that of the edge with its node, in three turns on a quiet machine. The node is the new one in both columns. A miss has the range of six runs.

| over the Unix socket | dd46bdd5 | 4da3a747 |
|---|---|---|
| a hit | 1.35, 1.29, 1.46 | 1.52, 1.65, 1.50 |
| a miss | 0.41 to 0.64 | 0.61 to 0.72 |
| a miss over TCP | 0.33, 0.34, 0.37 | 0.42, 0.49, 0.47 |
| 16 misses in a packet | 0.25, 0.19, 0.26 | 0.27, 0.24, 0.31 |
| `MULTI` that reads | 0.16, 0.24, 0.18 | 0.19, 0.22, 0.19 |
| 100 KB | 0.21, 0.21, 0.24 | 0.17, 0.27, 0.28 |
| 1 MB | 0.21, 0.20, 0.17 | 0.21, 0.16, 0.25 |
| a new connection | 0.29, 0.31, 0.28 | 0.27, 0.36, 0.30 |
| `SET` | 0.34, 0.25, 0.30 | 0.30, 0.30, 0.31 |
| 64 `SET`s in a packet | 0.13, 0.15, 0.18 | 0.13, 0.17, 0.18 |
| `MULTI` that writes | 0.11, 0.14, 0.13 | 0.11, 0.13, 0.12 |
| `PUBLISH` to 100 at a port | 0.13, 0.13, 0.15 | 0.15, 0.18, 0.21 |
| `steady`, 120,000 keys a second, `edge:pool`: the edge's cores | 2.17, 2.18, 2.06 | 1.91, 1.76, 1.80 |
| its read p99, ms | 4.8, 4.1, 3.2 | 4.0, 3.0, 3.5 |
| `edge:in-order`: cores | 1.21, 1.16, 1.17 | 1.21, 1.12, 1.12 |
| its read p99, ms | 1.29, 1.28, 1.27 | 1.45, 1.28, 1.23 |

**The targets of 2, 1 and 0.3 are still missed.** What stands in the way:

- A hit costs what Valkey's own `GET` does over a Unix socket, and over half of it is the kernel's. With no work of ours it would reach about 2.8.
- A miss is a hit's two system calls, and its node alone takes a third of Valkey's cost.
- Pipelines and transactions have a line each, whose goroutine reads on another core. Lines could be guests too, but their reader waits for slow clients and for memory.
- For large values the node alone takes twice Valkey's cost, and for pipelined writes four times.
- Each subscriber has a line, so a node sends a message 100 times, and the edge parses it as often. One line for a login would mend that, with new rules for resuming.

## Memory

100 clients ask for 1 MB values and never read them, at an edge with `--cache 32MiB --buffers 64MiB`. Peak MiB:

| | one request at a time | 20 at a time |
|---|---|---|
| 6106633 | 331 | 255 |
| a soft limit just above the live heap, and no large copy left with a socket | 223 | 243 |
| and a line gives back its buffer before it waits for its client | 239 | 218 |

The last step shows no gain. About 115 MiB is now live, and the rest is garbage, the runtime and the program. The room for garbage is 32 MiB and an eighth of the heap, where it was the whole heap again.
So by arithmetic the excess hardly grows with `--buffers`. We measured no larger size, and these small ones are still exceeded 2.4 times.

Later runs had 100 clients and no cache. These are MiB beyond `--buffers`:

| | of 64 MiB | of 256 MiB |
|---|---|---|
| replies of 1 MB that are never read | 113 to 166 | 40 |
| pipelines of two replies of 5 MB | 169 to 207 | 29, 52 |
| `SET`s of 1 MB | 162 to 179 | 206 |

By the collector's log, up to 80 of those are live: readers' extra half of a small limit, overdrafts, spare buffers, and a write's third copy. The rest is garbage, the runtime and the program.
An earlier run had 220. So the manual's 150 was wrong, and it now says 250. 9,900 idle connections took 212 MiB in all.

## A range that a node loses

Any loss of a range emptied all of a node's caches, since tags do not say where their keys are.

| option | verdict |
|---|---|
| Grants name the lost range, and children search their entries | It changes the wire, and each child would scan its whole cache. Not built. |
| A ring keeps 256 prefixes that cover its loans, and merges the two most alike | Keys that count upward each forced a merge. A loan took 650 to 720 ns at first, against 290. |
| The same, but all get shorter together | Many `ent:` ids cut `match:use:` down to `match:`, so losing `match:euw:` emptied the caches. |
| **512 prefixes, merged where they branch most, less any last digits** | Chosen. A loan takes 243 to 258 ns. |

A user's caches are still emptied if it has borrowed even one key in that range since its ring began, or if a merged prefix covers the range.

## Caches and write p99

`caches.sh PERCH flock` had shown write p99 of up to seconds beside 1,000 caches. We ran it on 32 cores of a crowded host with **no** flock: writes took 10,756 ms, of which the generator's lateness was 10,453.
No receipt waited. The generator used 1.8 of its eight cores, because one pacer had all 500,000 keys and 25,000 writes a second. Pacers of `players` now count writes, so each region gets one.
That fault is enough to explain the bad series. The runs with a flock did not finish, and have not been repeated, so **that caches leave write p99 alone is still shown only in the simulator.**

## Rates

`steady` had 8.9% hits and failures with five nodes and their network on six cores. At 25,000 writes a second, those need about seven for the writes alone.
These runs had 20 million keys, 25,000 writes a second and 20 s of warm-up, on 32 cores of a crowded host, with the first version above. No request failed, and no answer was wrong. Both are void for latency.

| | nodes' cores | keys a second | hits | generator's lateness at p99 |
|---|---|---|---|---|
| `steady`, 3 million offered | 18 | 3.0 million | 47.7% | 217 ms |
| `players`, 25 million offered | 7 | 20.2 million | 98.8% | 5.4 s |

Zipf 0.99 would give more hits if keys were read singly. But 40% of `steady`'s keys are in `MGET`s of eight, which hit only if all do. By arithmetic, if 74% of the keys read are cached, 9% of those hit, and 48% in all.

## Toward 200,000 client processes

A node takes 10,000 connections. An edge needs one for each login, but kept another for each application's connection that had ever sent a pipeline or a transaction.
With pools of ten, 200,000 processes could want 67,000 of each of 30 nodes. A line now closes after 15 to 30 s without a command, unless it has a watch or an open transaction.

By arithmetic, the next limits are close together. 200,000 processes that pipeline all the time need 6,700 lines at each node. With 20 processes on a machine, a node also has 2,000 edges, whose renewals take 1.4 cores.
None of that was run. 1,000 caches that all start within 100 ms did not get beyond 11% hits with two cores for the cluster and two for them: they offer 200,000 lone misses a second.
The flock now starts over 4 s, which we have not measured.
