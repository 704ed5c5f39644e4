# The client edge: parser and sockets

The aim is more linearizable reads per CPU-second than Redis's plain `GET` at 16 requests a packet, and at least 0.8 times
as many at one a packet.

Until [Rounds](#rounds-on-few-threads), all figures are from one 32-core virtual machine that was busy with other work (load average 27 to 40), so compare within a
row group only. The server ran over the real gate and store, with an open gate and no writes: these measure the edge, not a
cluster. Two million keys of 16 bytes with values of 64, uniform `GET`s by `redis-benchmark` over loopback, servers
taking turns, three runs each. The measure is the server's CPU time per request, in µs.

## Why not redcon's parser (v1.6.4)

| | redcon | `internal/api/resp` |
|---|---|---|
| a `GET` from a buffer | 39 ns, no allocation (`ReadNextCommand`) | 39 ns, no allocation |
| a `GET` from its `Reader` | 966 ns, 2 allocations | |
| a bulk length of 9223372036854775807 | panics, index out of range | a protocol error |
| 100,000 arguments arriving 1,448 bytes at a time | 1.5 s, as it starts again for each piece | resumes where it stopped |
| an oversized command | no limit | an error; skipped, and the connection goes on |

We expected to replace it for speed, and that was wrong: `ReadNextCommand` is as quick as ours. It went because making it
safe takes a pass that checks every length first, which is a parser.

## Sixteen a packet: parse a batch, then prefetch its keys

| one core, 50 connections | µs |
|---|---|
| Redis | 2.26, 2.13, 2.48 |
| each key looked up as it comes | 1.82, 1.58, 1.91 |
| the batch's keys prefetched first | **1.08, 1.18, 1.53** |

## One a packet: system calls

This is the first design, with a goroutine for each connection. Rounds have replaced it.

`net.Conn` costs two things that Redis does not pay. After each reply it makes a read that finds nothing, and it tells the
scheduler of every call. The receiver avoids the first by waiting at once after a short read, and on Linux the second by raw calls.

| 50 connections, one generator thread | one core | four cores |
|---|---|---|
| Redis | 12.3, 12.2, 10.0 | |
| `net.Conn` | 15.1, 12.8, 11.4 | 23.9, 23.7, 24.6 |
| no empty read | 14.5, 13.5, 13.3 | 22.8, 23.3, 23.3 |
| and raw calls | **11.6, 12.1, 10.1** | **21.3, 22.3, 20.4** |

Each step is small beside the noise. On one core, dropping the empty read made no clear difference in this sitting, and
gained 0.4 to 0.7 µs in an earlier one. The price is that an end of input can go unseen, so a connection is read again
250 ms after any input.

| 200 connections, ten generator threads | one a packet | 16 a packet |
|---|---|---|
| Redis | 11.9, 12.5, 12.8 | 2.53, 2.88, 2.97 |
| Perch, one core | 14.1, 14.5, 15.4 | 1.50, 1.72, 1.82 |
| Perch, four cores | 16.4, 14.5, 13.8 | 1.56, 1.80, 1.76 |

So at 16 a packet the edge does about 1.65 times Redis's reads per CPU-second. At one a packet it does 0.83 to 0.86 times
on one busy core, and 0.73 to 0.93 on four. There a profile of the one core has 74% in `write`, 9% in `read` and 7% in answering.

## Rounds on few threads

In a cluster, with 125 writes a second and all of the node's CPU counted, that design did only 0.52 to 0.75 times Redis's reads
at one a packet, and 0.78 to 0.98 at 16. `perf` showed why, and little of it was the read path.

- **Waking the client** took 23% of one core, against Redis's 13%. Redis reads all its sockets and then writes all its replies,
  so a client's thread is often still awake for the next.
- **Waking our own threads.** Go starts an idle thread for each goroutine that its poller readies.
- **With no reads at all**, the leader switched threads 7,000 to 10,000 times a second. A quarter of its CPU was the scheduler's monitor, which
  every ordinary system call wakes. It sent about three reports to each peer for each write.
- **At 16 a packet**, 19% was waiting for memory: the table's prefetches, and the gate's word for each key.

The next figures are from a busy machine, where one server's rate swung by 40% from run to run. So a generator took turns between Perch and Redis
every 200 ms, and each figure is the median of 8 or 12 ratios, with quartiles often 0.15 to either side. Compare within a group.
[docs/performance.md](../docs/performance.md) has the outcome on a quiet machine.

| one core, 200 connections, times Redis's reads per CPU-second | one a packet | 16 a packet |
|---|---|---|
| a goroutine for each connection | 0.91 | 1.15 |
| a worker, which writes each reply at once | 0.92 | 1.06 |
| a worker, which reads 32 sockets and then writes them | 0.96 | 1.38 |
| 128 | 1.07 | 1.27 |
| **256** | 1.18 | 1.23 |
| *later, with Redis on a core of its own* | 0.92, 0.70 | 1.06, 1.16 |
| **and huge pages from the table's start, and the gate's words prefetched** | 0.97, 0.90 | 1.55, 1.43 |

So on one core an event loop gains nothing in itself, which we had not expected. The gain is in writing the replies together. Having
each goroutine yield before its write might have done the same, but its two runs were lost in the noise, and it would not have helped idle cores.

There is no loop for each core either, since each would sleep and wake for its own few packets. All workers share one set of sockets, and another
is hired only when one finds a full round (`internal/sys/poll`). A worker does only what cannot wait for anything. All else goes back to the connection's
goroutine, which keeps its plain, blocking code, and is all that other systems than Linux have. A list of what is quick is safer than a
list of what blocks: to forget something then costs a wake-up, and not a stall of every connection.

| one node, thousand keys read per CPU-second, three runs | before | after |
|---|---|---|
| the Go client on `steady` (`TAGGED`, `MGET`): 300,000 a second, four connections, four cores | 299, 292, 296 | 451, 444, 436 |
| TLS, one a packet, three cores, no writes, before the last row above (Redis: 58, 58, 63) | 48, 56, 50 | 69, 57, 51 |
| TLS, 16 a packet (Redis: 331, 335, 469) | 609, 673, 450 | 714, 632, 495 |

One core with 2,000 connections reading as fast as they could, or 500 at 200 a packet, lost no lease in 17 s.

Two mistakes were caught by tests. Switching an inner epoll set off and on loses the wake-up if it was ready already, so it is a one-shot
member. And a read that is cut short by our own limit has not emptied the socket.

On a quiet machine, rounds and all that follows gave 1.2 to 1.7 times the reads per CPU-second on one core, but only 1.0 to 1.2 on four, within the noise.
With 400,000 reads and 5,000 writes a second over five nodes, read p99 was 3.9, 2.9 and 3.9 ms against 3.5, 4.3 and 3.3 before, and write p99 278 to 280 ms in both.
The generator was over 1 ms late in all six runs.

## The rest of the node

Peers' sockets now make raw calls too. `Chosen` alone causes no report, since each peer works it out from the same votes. And while the disk takes
under 1 ms, a receipt waits for its vote, so that one report tells of both. That can cost a write 1 ms, and saves it from
waiting out the gap after a needless report. With no reads, these took a leader on one core from 0.27–0.32 of it to 0.22, and from 7,500 switches a second to 4,900.

That was still much, and it grew with the writes. With 1,000 a second, no reads and four cores, the leader slept 14,000 times a second, and
43% of its CPU was Go's scheduler. The protocol itself was 5%. Each row below adds to the last, and is one sample on a busy machine:

| | rounds a second | syncs | thread switches | cores |
|---|---|---|---|---|
| before | 1,040 | 630 | 13,800 | 0.69 |
| the loop keeps its thread only when it is busy | 1,050 | 610 | 10,400 | 0.57 |
| rounds 3 ms apart | 340 | 310 | 6,800 | 0.38 |
| and 8 ms between syncs | 340 | 110 | 5,900 | 0.31 |
| **chosen: 2.5 and 5 ms here, and the loop reads the peers' sockets** | 400 | 180 | 4,300 | 0.32 |

- **Tying the loop to a thread** began at 64 writes in flight, which over these distances is only 300 a second. It cost three switches a round.
- **Rounds are 1/32 of the round trip to a majority apart**, from 1 to 3 ms, and two share a sync (`node/pace.go`). A cluster without distance is paced as before. So is
  one that takes in over 3 MiB a second, where a round is worth its cost and write p99 has nothing to spare.
- **While the loop naps, no peer's packet wakes anything.** The peer port has `poll`'s sockets too, and the loop takes the worker's place. It only offers
  messages to its inboxes, and leaves bulk and any wait to the lane's goroutine. This saved switches, but one sample cannot show what CPU it saved.
  At first it gave the place back only when it slept. A loop that turned busy, with rounds too long to wait for and clients always ringing, then heard no peer.

To run the round on the goroutine that read the message was not tried: with rounds paced, that goroutine would mostly have to wait. Nor was writing to peers from the loop,
which we put at 0.02 of a core, and which would lengthen the rounds that limit writes.

With 125 writes a second, old and new side by side, the leader went from 0.27 of three or four cores to 0.19, and on one core only from 0.21 to 0.19. What is left is spread thinly: a quarter
is the scheduler, a quarter sockets, and a tenth syncs. [docs/performance.md](../docs/performance.md) has the outcome: a tenth more reads per CPU-second with 1,000 writes a second, and none with 125.

**It costs a write 1 to 6 ms at the median.** Three runs each, in turn, with 1,000 writes a second on a busy machine. In those with a star the generator was late.

| write p99 in the worst region, ms | before | after |
|---|---|---|
| `steady` on `kestrel` | 275, 276, 278 | 281, 282, 293* |
| `steady` on `far` | 463, 462, 473* | 471, 470, 486* |
| `hot` on `kestrel` | 307, 307, 313* | 310, 311, 316* |

A held read waits longer by as much. Read p99 on `hot` stayed at 50 to 52 ms. After the leader paused on `far`, writes resumed within 908 and 905 ms, against
899 and 902 (the worst of three trials each). At 25,000 writes a second, in void runs on nine cores, write p99 was 295 and 292 ms against 291 and 299. 100,000 was not measured again.

## A worker that gets stuck

A guest asks whether its keys are in memory, and then reads them. If one was evicted in between, the worker went to the disk, and a disk that hung then stopped
every connection. `TestAKeyEvictedUnderAWorkerHoldsUpNoOtherConnection` showed it. Now a timer ends a round that a guest has held for 20 ms, and starts
another worker (`poll/round_linux.go`), so the others wait 40 ms at most. A guest's own reads now keep to memory as well (`GetFromMemory`), which spares them even that.
The timer stays for other causes, such as a held read that is let go at once, which has a reader of its own.

## Reads of the disk

A connection used to wait for the disk one read at a time, with its other `TAGGED` commands behind. Now fetchers read the keys into memory, and the command
starts again. One node with `--memory 256MiB` and 2.5 million keys, its files in the page cache, served 60,000 reads a second of `steady`:

| | thousand keys per CPU-second |
|---|---|
| before rounds | 69, 63, 61; later 72, 62, 59 |
| always by fetchers (bb9465c) | 33, 32, 34 |
| **by fetchers while the disk's reads average over 150 µs** | 56, 49, 53 |

A cached file is quicker than the handover. What is still lost is the way from a worker to the connection's goroutine, which most of these packets take.
Latencies were lost in the machine's noise, and no slow disk was measured: only tests show that a stopped one holds nothing else up.

Letting one worker at a time read a quick disk itself wins that back (e8177b3, removed again). But the other connections then wait behind it while cores are idle, and
read p99 matters more. The same load, four runs each, in turn, on a busy machine:

| | thousand keys per CPU-second, one connection | eight connections | read p99 with eight, ms |
|---|---|---|---|
| before rounds | 55, 58, 58, 54 | 40, 38, 36, 39 | 1.9, 2.2, 3.1, 1.9 |
| **on the connection's goroutine** | 47, 50, 51, 48 | 36, 36, 37, 36 | 2.4, 2.7, 2.6, 2.0 |
| on the worker | 62, 53, 53, 48 | 47, 42, 44, 41 | 3.1, 6.1, 3.9, 5.0 |

## ONCE tokens

Tokens lie in a queue of byte chunks under an index without pointers, so the collector never walks them. A `SET` through
`Parse`, `Order`, `Run` and `Settle`, without the store, takes 1.1 µs and one allocation; with a new token, 1.5 µs
(`BenchmarkWrite`, a million tokens). No other layout was measured.

## Why Perch trails Redis when writes are many

This explains the table of reads for each CPU-second in [performance.md](runs/earlier-figures.md#beside-etcd-and-redis), from 6348d55.
Both servers' rates wander from run to run: the 1.62 and the 0.97 are Redis's bad runs, and the 0.62 is Perch's. Two things hold Perch back.

- **The rest of the node.** Leases, reports and synced writes take 0.2 to 0.3 of a core at up to 1,000 writes a second, and a little less of one that is busy with reads. That counts also while
  `redis-benchmark` starts and ends, which is a fifth of these short measurements.
- **Held reads**, probably. With 8,000 writes a second on so few keys, one read in a few hundred meets a write, and `redis-benchmark` sends no `TAGGED`, so its connection waits too.
  Four cores then served only a third of their peak at 16 a packet, so the rest of the node weighed three times as much.
