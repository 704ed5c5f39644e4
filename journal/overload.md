# Overload

The aim, at three times the load that a cluster can carry: 80% of its peak rate of answers, no more than `--memory`, no
lapsed lease, and normal latency within 5 s of the load falling. It is now met for memory, for recovery except with
thousands of connections of small reads, and for leases in all runs but one. **The rate is kept in most runs, but not in all.**

`go test ./internal/lab/overload -run '^$' -bench . -benchtime 1x` runs five voters on `kestrel`, each with one core and 512 MiB.
The peak is the best two seconds of a rising load. Ballots are summed over the five nodes, so one takeover counts five or more.

Writes are now [paced before any queue forms](pacing-by-debt.md). The figures here are from before that.

## Where it stands
Commit 23a1d84 and two shortly before it, on eight cores of a virtual machine whose other cores were busy. Its speed drifts by
a fifth within a run, and the first column drifts with it. Every run is shown, but for one of large writes that gave no figures.

| | of the peak | lapses | ballots | MiB of 512 | normal after |
|---|---|---|---|---|---|
| reads, 64 connections | 91, 92% | 0 | 0 | 118, 126 | 3.25, 3.75 s |
| reads, 2,000 connections to one node | **70**, 104% | 0 | 0 | 246 | **over 20 s** |
| writes | **74**, 81, 84, 92% | 0 | 0 | 318 to 328 | 0.5 to 1 s |
| writes of 256 KiB | **66, 71**, 83, 89, 95, 100% | **1 in one run** | **5 in that run** | 445 to 463 | 0.25 to 0.75 s, and 4 s in that run |
| reads of 256 KiB | **79**, 85, 87, 102%; with one system call a reply, 88, 93, 108, 109% | 0 | 0 | 256 to 263 | 0.5 to 1.25 s |
| the same, with 500 clients a node that never read | 95, 97, 99, 108% | 0 | 0 | 260 to 264 | 0.5 to 1 s |

## The first attempts
These figures are from a 32-core machine that was busy with other work, at load averages of 20 to 190, on the nodes' own
cores too. Rates swing threefold between runs, and some lapses are that noise.

| | of the peak | lapses | ballots | MiB | normal after |
|---|---|---|---|---|---|
| **With bounded queues alone** | | | | | |
| reads, 64 connections a node | 3% | 20 | 35 | 249 | 15.75 s |
| reads, 2,000 connections a node | 0% | 6 | 0 | 345 | over 20 s |
| writes | 4% | 149 | 65 | 427 | 5.25 s |
| writes of 256 KiB | 0% | 40 | 245 | 629 | over 20 s |
| **With what follows** (the last two runs, or the only one) | | | | | |
| reads, 64 connections | 94%, 117% | 0, 0 | 0, 0 | 130, 146 | 11 s, 8.25 s |
| reads, 2,000 connections | 106%, 112% | 0, 59 | 0, 5 | 246, 246 | over 20 s |
| writes | 96%, 83% | 3, 2 | 0, 5 | 324, 339 | 0.5 s, 2.75 s |
| writes of 256 KiB | 66%, 77% | 1, 0 | 0, 0 | 490, 477 | 0.5 s, 1 s |
| reads of 256 KiB | 89% | 0 | 0 | 269 | over 20 s |
| the same, and 500 clients a node that never read | | 26 | 10 | 478 | |

The last row has no rate: its peak and its normal latency are taken while those clients are still being dropped.

### On quiet machines
Commit 8ce8165, on five virtual machines of 8 cores, one run on each. The peaks of reads are limited by the generator's three cores too.

| | of the peak | lapses | ballots | MiB of 512 | normal after |
|---|---|---|---|---|---|
| reads, 64 connections | 96 to 111% | 0 | 0 | 113 to 132 | 1.5 to 3.5 s |
| reads, 2,000 connections | 118 to 167% | 0 | 0 | 244 | 2.3, 3, 4, **19, 20 s** |
| writes | **60, 61, 73, 74**, 91% | **1 to 3** | **0 to 15** | 343 to 377 | 0.5, 0.75, 0.75, **10.5, 10.75 s** |
| writes of 256 KiB (four runs) | **68 to 79%** | 0 | 0 | 469 to 485 | 0.5 to 1 s |
| reads of 256 KiB | 86 to 106% | 0 | 0 | 264 to 270 | **20 s or more** |
| the same, with 500 clients that never read (four runs) | 89 to 105% | **0 to 7** | 0 | 289 to 309, and once **851** | **20 s or more** |

So only plain reads met every aim.

## What collapsed, and why

**Writes.** Origins could have far more in flight than the cluster carries in a second. The queue at the leader looked like a
sick leader, and each takeover had everything sent again. Now an origin whose writes are overdue keeps a window by Little's
law, and lateness is excused while the log runs near its best rate (`replica/pressure.go`). That gave 89% and no ballot.

**Compactions.** It left 290 lapses. A profile of large writes had 54% in a decompressor's assembly, which Go cannot
preempt. Four threads on the one core brought the lapses to 14, and for large writes from 184 to none. Spare threads made
reads dearer in `client-edge.md`, so they are there only while much is being saved (`widen`).

**Reads.** Busy connections filled the scheduler's queue ahead of the protocol, the lease lapsed, and every read then took
the dear way through another node. Connections now take turns when a canary goroutine is late (`node/turnstile.go`). A canary
that only yielded left 446 lapses with 2,000 connections: a busy scheduler polls 128 sockets in 10 ms, and a peer's waits
behind the clients'. The canary now goes through the poller, and holds clients back until it is through.

**Clients that never read.** Each step was measured. The last seemed to keep the node within its memory, but only by luck.

| | MiB |
|---|---|
| drop the client that has pinned the most for the longest | 935, 779 |
| bound forwarded reads by the size of recent replies | 1,174 |
| build no reply while many wait for the lock that counts them | 940 |
| force a collection when the heap is over its limit (taken out again) | 1,352 |
| hold a turn through the building of a reply when the heap is over its limit | 623, 882 |
| and from the first client dropped | 478 |

Refusing the *new* large reply came before all these. It let such clients shut out the others: 5 answers a second.
We guessed that idle connections kept large scratch buffers. They did not.

A flaw of the benchmark itself: at first the emulated network ran in the generator's process, behind its goroutines. The
first four rows above, the writes at 96%, and the figures under Writes and Compactions were measured so.

## Memory by construction
All those steps counted a reply after it was built, and any number could be half built: later runs reached 851 and 674 MiB.
Now a connection reads at most 16 KiB of values by itself, and the store copies no more than it is asked for. Any larger read
starts again at one of a few builders (`server/build.go`). Its reply waits for room, and only then is copied into pooled
chunks, which stay counted until they are free (`server/outgoing.go`). The turns held while memory was tight are gone.

The extra copy costs less than the garbage did: the peak went from 18,800 reads a second to 30,000, in one run each.
Writing the chunks one by one sustained 22,700, 24,500 and 24,700 a second, and with one system call 31,100, 26,900 and 28,000.

Writes of 256 KiB once reached 514 MiB. Go's heap was within its limit when we looked, but `malloc` held 70 MiB in ten arenas for
Pebble's 41. A small node now sets aside a quarter of its memory for such waste, and not a fifth.

## What malloc kept
With a full table and values of up to 1 MB, a node exceeded `--memory 2400MiB`, by 274 MiB when starved of CPU. Writes alone did not reproduce it: it takes reads that miss the table.
Go and the table were within their shares, but `malloc` held 593 MiB for a cache of 231. glibc raises the size from which it maps a block by itself, and then
keeps freed blocks in each thread's arena. A node now fixes that size at 128 KiB (`node/malloc_cgo.go`), and a heap of 1 GiB or more has its limit 128 MiB below its share.
The store's share is unchanged, and so is the sizing rule.

One node on a busy machine, overloaded with writes of random sizes and read meanwhile, for 30 to 90 s. Peak MiB:

| `--memory` | values up to | before | one arena | the fixed size | and the lower limit |
|---|---|---|---|---|---|
| 2400MiB | 1 MB | 2,328, 2,387, **2,436, 2,505** | 2,266 | 2,213 | 2,066 to 2,100 in five runs; starved, 2,095 |
| 2400MiB | 2 KB | 2,224 | | | 1,925 |
| 512MiB | 1 MB | 476 | | 437; starved, **503** | |
| 512MiB | 2 KB | | | 390 | |

One arena would also put every read of the disk behind one lock. The price is a fresh mapping for each large block. Side by side with the old code, small writes ran at 98, 101 and 106%.
Large writes ran at 87, 89 and 104%, and large reads at 74, 80 and 106%. Starved at 512MiB, Go took 275 MiB with a limit of 222, so little slack is left there.
No test guards this, as it takes gigabytes and most of a minute to show.

## Shedding large reads
Queueing delay alone, as in CoDel, cannot be the sign: a pipeline has a long queue on purpose. Growth can (`server/lag.go`). Our first rule,
three rises in a row, failed its own test, since the filling of a deep window and two wavers made three. So arrivals must
exceed answers by a quarter, at a steady pace, for three intervals of 200 ms, while the connection has had to wait for others.
Recovery went from over 20 s to 1 s.

## Writes: the slowest node
Receiving a write is cheap and carrying it out is not, and a release waits only for receipts. So the cluster ran faster than its slowest
node, which gathered 72,000 slots and 135 MiB, froze in its collector, and lost its lead or its lease. With large writes the same
happened at the slowest disk. Each row adds to those above it.

| | of the peak | runs with a lapse or a ballot |
|---|---|---|
| **small writes**, before | 82, 86, 90% | 2 of 3 |
| refuse at the edge; excuse lateness while most voters are strained | 72, 72, 90% | 2 of 3 |
| take no log while released slots wait; longer leases and patience in an overload | 81, 84, 85, 97, 109% | 0 of 5 |
| **large writes**, with all that | 72, 74, 78, 112% | 3 of 4 |
| all refuse while a holder's disk is behind | 70, 96, 99, 102, 103% | 0 of 5 |

The price is that an overloaded cluster goes at its slowest responder's pace, and notices a failure up to 300 ms later. So an overload
is believed only when most voters are short of time, and only after a second.

## The crowd's benchmark was wrong
With 2,000 connections to each of five nodes, the generator's three cores were overloaded before any node was. At the *ordinary* load it got 300,000 of
400,000 answers, after 450 ms, so it reported 191 and 218% of the peak, and once a recovery in 1.25 s. The crowd now goes to one node, from an
ordinary load that is answered within a few milliseconds, and a run whose ordinary load is not carried is void.

One crowded node cannot show what five do to each other's leases, so `crowds` keeps that case, for a machine with cores to spare. In one run, with 13 cores for the generator,
it kept 96% of its peak in 245 MiB, with no lapse or ballot, and was normal after **12.75 s**.

## Open

- **A crowd of small reads recovers slowly.** The generator parks some 4 GB of requests in its own sockets' buffers. By a profile, a refusal would
  save under half of a read's cost, so shedding would lose answers and still take 15 s. We guessed that an ordinary network's smaller packets would keep those buffers
  small; with segments of 1,460 bytes it took over 20 s too. A client that bounds what it has in flight, or hangs up when it times out, parks nothing.
- **Some runs keep under 80%.** The peak is the best two seconds, and includes the filling of the disk's backlog, which is a fifth of the rate of large writes.
  That and the machine's drift would explain it, but we have not shown so on a quiet machine.
- One run of large writes had a lapse and a takeover. We did not have its log.
- Large reads are not shed if they arrive in bursts with gaps of 200 ms, if the socket's buffer fills within the 600 ms, or if the network is the bottleneck and not the node. Both look like a long pipeline.
- Each share of the heap is bounded, but the shares add up to more than the heap. No run fills them all at once.
