# A transport for links that lose packets

Nodes use this transport between regions. [The wiring](transport-wiring.md) and [sharing a link](transport-fairness.md) are later than this page, and overrule its fallback and its figures beside BBR. [A window](log-transport.md) has since replaced most of its congestion control.
Down to [The fallback](#the-fallback), this page is as it was written for 4f822e3. The other commits that it names were [lost](unlanded-work.md), but for b12bfda.
[The review](#the-review) has what was found and changed when the packages came back.

## The problem
Every write waits for several long links. Over TCP a lost packet holds up its link for a round trip, and so holds up every write.
On five virtual machines at 25,000 writes a second, the first release had a write p99 of 279 ms without loss, 419 with 0.01% and 704 with 0.1%. At 1% leases lapsed all the time.
[TCP between regions](tcp.md) has the earlier attempts to live with it.

## The trial
Ready-made transports and a prototype were measured first. Commit d2148f3 has their code and every run, and 29ad928 removes it.
These are single runs of a 3 MB/s feed over a round trip of 150 ms, as extra milliseconds at p99 / p99.9. "Behind" never carried the load.

| | no loss | 0.1% | 1% | 1% in bursts | 50 ms out in 5 s | bytes ÷ payload |
|---|---|---|---|---|---|---|
| TCP, CUBIC | 3 / 3 | behind | behind | | 205 / 209 | 1.07 |
| TCP, BBR | 277 / 440 | 339 / 439 | 391 / 489 | | 364 / 446 | 1.07 |
| quic-go, which has only Reno | 3 / 4 | behind | behind | | 179 / 203 | 1.07 |
| quic-go above our parity | 4 / 4 | 4 / 7 | 8 / 10 | behind | behind | 1.62 |
| kcp-go, without congestion control | 6 / 9 | 11 / 16 | 6 / 9 | | 162 / 169 | 1.80 |
| UDP, everything sent twice | 3 / 4 | 4 / 6 | 133 / 163 | | 162 / 202 | 2.12 |
| UDP, parity alone | 3 / 4 | 4 / 9 | 8 / 10 | 168 / 175 | 171 / 203 | 1.56 |
| UDP, parity and a copy 20 ms later | 3 / 4 | 4 / 8 | 8 / 10 | 23 / 135 | 162 / 201 | 2.42 |
| the same, 55 ms later | 3 / 4 | 4 / 8 | 8 / 10 | | 57 / 59 | 2.42 |

kcp-go also never sends parity for a block that is partly filled, so it fails under light load. The last two rows won, but no one delay suits both bursts and blackouts,
and the prototype had no pacing, flow control or key changes.

## What was built, and where it differs
`peer/datagram` is a state machine, so each choice below was tried on simulated time first (`go test ./internal/peer/datagram -v`). The figures in this section are from there, with 2 ms of jitter.

**Late parity in place of a late copy.** We began with the copy. In bursts its p99 was 42 ms at a round trip of 150 ms, and 238 at 300. Data leaves in batches, so a burst takes a whole batch,
and about once in ten seconds the next burst took that batch's copy. Late *parity* costs the same bytes, but any shard stands in for any other, so the two bursts together must take over half of a block. p99 fell to 10 ms.

On real machines that was still not enough: write p99 was 369 and 370 ms in bursts, against 296. Two causes showed when we counted the resendings in 300 simulated seconds:

| | quiet hosts | a host that falls behind for a moment in each second |
|---|---|---|
| as first built | 5 to 8 | 92 to 133 |
| late parity spread over 14 ms | 3 to 6 | |
| and three shards more, since an outage may take a whole block | 1 to 2 | |
| and held back only on a link that the log itself has filled | 1 to 2 | 2 to 3 |

Late parity had shared the snapshots' limit, which a busy host is enough to lower. The three shards take a link with outages from 2.5 to 2.7 times its payload, which broke the test's budget of bytes for such links.
Paying for them with less prompt parity gave 2.6, but twice the resendings.

We raised the budget at first (fec2951), which was a mistake: the test was right. It is back as it was, and **one spare shard** fits it. In turn on one machine, with `--lose-bursts 1%` and the command in [transport-runs.md](runs/transport-runs.md#loss-on-one-machine):

| spare shards | write p99, ms | read p99, ms | MB/s between regions |
|---|---|---|---|
| three | 337, 310, 306 | 13.6, 10.9, 9.9 | 62.7 to 62.8 |
| one | 313, 305, 312 | 13.7, 11.1, 12.8 | 59.2 to 59.6 |

Write p99 does not tell them apart. Resendings may be more frequent with one: the slowest write took about 480 ms in two of its runs, and 465 in one run with three. With `--blackout use/apn`, one shard gave a write p99 of 342.
The runs on virtual machines had three shards, and were not repeated.

**The delay follows the link.** The receiver measures each run of lost packets, and the late parity waits for the longest of the last minute or two. With a memory of 15 s and no floor, the exponential bursts
set a new record every 20 s or so, and each record cost a round trip. The floor is now 16 ms.

**A link without outages gets no late parity.** A clean feed then costs 1.33 times its payload, not 2.5. The price is a round trip for a link's first outage. Three things switched it on wrongly, and each was found by a measurement:
- two packets in a row lost by chance, which took a snapshot's room for ten minutes. A run must now be three.
- our own bursts, during loading on real machines. The leader then sent 40 MB/s where 18 would do. Packets now say whether they are part of a backlog, and losses among those do not count.
- the resending after such a burst, for the same reason.

**Parity is worked out, not tuned.** A block gets as much as makes it fail once in 100,000 at the measured loss, and at least what 0.5% needs. For one small chunk the same formula gives the number of repeats.

**Reports do not wait for each other.** The codec leaves out a report's list of debts when it has not changed, so reports cannot simply be sent unordered. A chunk now says how many of those before it it may pass,
and one that changes the codec's state passes none and is passed by none. After 200 ms of darkness the next report arrives within 10 ms, not a round trip later.

**Datagrams are 1,232 bytes**, which every IPv6 path must carry. That spares a search for the path's MTU, for about 1% more bytes. A heavy log now gets [larger ones](large-datagrams.md) where the path takes them.

**The secret is sent inside TLS**, where the prototype exported keys from it. The node that seals then chooses the secret, so it alone answers for nonces, and a cluster without TLS runs the same code.

## Congestion
Parity hides loss, so the signal must be delay. The prototype retreated to TCP when delay was high, and took frozen peers and starved hosts for congestion.
- Arrivals are timed by the kernel, so a reader that was held up shows no delay.
- A limit goes by how much the delay has *grown*, and one sample counts for at most a third of the threshold. A longer route or a stalled host then never reaches it, and no base delay need be remembered.
- Nothing is resent on a timer. A chunk is resent only when later packets are seen to arrive without it, so a frozen peer gets 38 kB a second.
- There is no slow start: a quiet link is assumed to carry 20 MB/s. That is what lets any voter take over at once. On a narrow link the first burst overshoots once.
- Snapshots and late parity have a second limit, which backs off at 6 ms of queue where the log's waits for 30. Snapshots moved to UDP for that, and because TCP's default buffers cannot fill a long link.

On a bottleneck whose queue holds under 30 ms, only loss shows, and the sender stays up to a fifth above capacity. We have not measured fairness to other flows.

## What the protocol lost
`standby.go` and the excuse for slow start are gone from `replica`, and relaying is done by the transport, on a lane of its own below the log. `relay.go` and `trickle.go` became `peer/route`.
We meant to detect degraded links from the sender's acknowledgements. But behind a TCP proxy the sender sees its bytes taken, so that detection stays end to end, and `replica/links.go` says what should be arriving.

One thing is new: the transport says when a link is **full**. At 15 Mbit/s and 25,000 writes a second, on one machine:

| | changes of leader in a run | lapses | reads |
|---|---|---|---|
| the new transport alone | 12 | 3 | over 1% failed |
| a full link excuses a late log | 0 | 0 | over 1% failed: the leader's waited behind 2 s of queued writes |
| and origins keep less in flight | 0 | 0 | p99 95 ms, none failed |

That smaller window first applied as soon as a write was overdue. On starved virtual machines a host that stalled for 70 ms then had 87 and 202 writes refused, in two runs of 21. It now waits 300 ms.

The first gauge called any backlog full for 2 s, and remembered that for 2 more. So a leader behind a trickling link was replaced 4 s late, and `TestOneLinkTricklesAfterAnother` failed. A link that falls short of 256 KiB/s now excuses nothing.

## A small write behind a large one
Lanes and priorities cannot help here, since the log has one order. With 1 MiB on links of 50 Mbit/s and the leader paused meanwhile, the value's own node resumed after 0.74 to 1.3 s on `kestrel`, and up to 1.7 s on `wide`:
the value crossed to the new leader and then to the voters, and that node's small writes followed it. By arithmetic no transport gets that below about 1 s.

So a command of 128 KiB or more is sent to the voters first, as a *parcel*, and the log's messages name it (`peer/parcel`). The same trials then gave 0.48 to 0.59 s, and 0.74 s at worst on `wide`.
The large write itself pays one more round trip to the farthest voter. A node sends at most 4 MiB ahead in 8 s, so a flood of large writes goes as before. Where a parcel takes over 800 ms, its bytes cross twice.
A hash would have been the obvious name, but a client chooses the bytes, and a quick hash can be made to collide. Names are counted instead.

## The fallback
A path in doubt asks one question over TCP, and gives up only if that is answered while UDP stays silent. So a frozen or cut-off peer causes no change.
- **A path that dropped only large packets was not left.** The rate had collapsed below what reports take, so the oldest chunk was hardly ever resent. It now goes without waiting.
- **Then it was left and taken again every 2 s.** The kernel had learnt the smaller MTU from TCP. It fragmented our single probes, which arrived, and refused our batches. A refused batch is now sent singly.
- We took the fillers out of the simulator together with `standby.go`, and changed the workload of the test that needed them. A reviewer objected, rightly: the fallback still has fillers. The rule is now in `peer/route`, where the simulator runs it, and the test is as it was.

If UDP is blocked on all links at once under load, writes stall for 2.0 to 2.1 s, and leases lapse. Sending renewals both ways all the time would save the leases but not the writes, so it was not built.

[The runs](runs/transport-runs.md) have the figures on real machines.

## The review

### Why `TestABusyHostCostsNoLateRepair` failed
At a round trip of 300 ms its p99 was 61.8 ms, against a limit of 45. The test is deterministic, and only CI plays that round trip.

The name misleads. On 16 seeds with the busy host and 16 without, the log stalled for a round trip in four runs of each. One stall is 1.1% of a run, which is enough to move p99.
Late parity was made of the prompt blocks, which last 4 to 7 ms. One outage often took a whole block, and any second outage then took more than the one spare shard.
More spare shards had been tried, and cost too many bytes. But late parity waits for 16 ms anyway, so its blocks can stay open for that long at no cost in time or bytes.
A chunk is now in two blocks, a prompt one and a late one. Late blocks span 14 ms, and at high rates several are filled in turn (`late.go`).

| 1% loss in bursts, simulated | before | after |
|---|---|---|
| 3 MB/s, 300 ms: stalls in 30 s | 10 in 32 runs | 1 in 32, then 5 in 64 with later changes |
| the test's p99 at 300 ms | 61.8 ms | 23 |
| bytes ÷ payload | 2.55 | 2.55 |
| 40 MB/s, 260 ms: p99 | 267 ms | 15 |

**Stalls are rarer, not gone.** Two outages that together outlast 14 ms still cost a round trip. By arithmetic that is 7% of such runs, and 4 of the 64 were over 45 ms.
A link's first outage costs one too, and so do the next if they strike during a backlog, where outages are not counted.
With blackouts of 50 ms, generations of 4 ms cost 2.62 times the payload against a budget of 2.6, so they last at least 7.

### Other defects
The six that [unlanded-work.md](unlanded-work.md) mentions were never named, so we cannot say whether these are they. Each test was seen to fail with its fix taken out.

| defect | effect | test |
|---|---|---|
| Three packets lost in a row counted as an outage. At 40,000 a second and 1% that happens every 25 s. | 2.0 to 2.2 times the payload, where 1.3 will do | `TestChanceIsNoOutage` |
| One block in 100,000 could fail, however many there were. | At 40 MB/s and 1%, a stall in two of six runs of 30 s | `TestTheFullLogLosesABlockLessThanOnceInTenMinutes` |
| The two late copies of a small chunk left 1 ms apart. | One short outage took both. | `TestTwoShortOutagesCostNoRoundTrip` |
| Late parity was dropped whenever a batch emptied the pacer for a moment. | A round trip, on a link with room | `TestLateParityIsNotDroppedOnALinkThatWasNeverFull` |
| Behind a backlog, a chunk counted as lost 6 ms before its parity left. | 91 needless resendings for 400 losses | `TestAChunkIsNotResentBeforeItsParityHasLeft` |
| Only chunks counted as unanswered, and any report cleared that. | A link that died after the last report was never doubted. | `TestALinkThatDiesAtTheEndOfTheTrafficIsDoubted` |
| Only a report ends the pause that empties a queue, and with nothing in flight none came. | A lane could wait for minutes. Steady reports on another lane hid this. | `TestAPauseForAQueueEndsThoughNothingIsInFlight` |
| `sys/udp` passed on the start of a datagram that was too long, and indexed an empty one. | No harm, since sealing caught the first and nobody sent the second | `TestADatagramIsWholeOrIsDropped` |

Two windows were also sized for 3 MB/s. A packet may now be overtaken by 8,192 others, not 2,048, and parity may follow 512 blocks later, not 128.

### Sealing
| | finding |
|---|---|
| keys | AES-256-GCM from `crypto/cipher`. Each direction has its own secret, from which `crypto/hkdf` derives the session's number and a chain of keys. A key is replaced after 2^22 packets or ten minutes. No defect. |
| nonces, restarts | A nonce is the epoch and a count from zero. `StartSending` took its secret from the caller, so a caller that reconnected with the same one would have repeated nonces. **It now draws the secret itself.** Nothing is stored, so a restart has a new one. |
| replay | Packets are refused twice by number, and chunks by sequence. But `StartReceiving` forgot both, so the same secret offered again let old data in again. **It now refuses the last secret.** It cannot know older ones: only TLS keeps a hello from being replayed. |
| reflection | A node's own datagrams have another session, unless the peer offers the node's secret back. **That is now refused.** A report names the session that it acknowledges. |
| amplification | A datagram that is forged or replayed changes nothing, allocates nothing and draws no answer. Nothing is sent to a datagram's source. A path that gets no answer sends 49 kB in its first second, and then 5 kB a second. |
| without TLS | The secret crosses the network in the clear, so sealing then protects against accidents only, as plain TCP does. |
| what shows | The session's number, and the count, sizes and times of packets |

The review was by reading and by tests. No cryptographer has seen it. `FuzzContents` (a peer with the key), `FuzzReport` and `FuzzDatagram` (a stranger) ran for 150 s each, on 2.2, 6.6 and 7.6 million inputs, and found nothing.
A restored snapshot of a running virtual machine would repeat nonces, as it would for TLS.

### Sharing a link with TCP
`BenchmarkBesideTCP` in `lab/wan` runs a backlog of the log beside one of the kernel's flows, on an emulated link of 50 Mbit/s. These are our share and TCP's, in percent, from single runs of 40 s on a busy machine.

| | queue of 10 ms | 25 | 60 | 250 |
|---|---|---|---|---|
| CUBIC, 65 ms, before | 85 / **3** | 81 / **6** | 42 / 56 | 17 / 83 |
| now | 57 / 17 | 58 / 33 | 49 / 46 | 28 / 72 |
| CUBIC, 150 ms, before | 88 / **2** | 76 / **3** | 73 / 18 | 17 / 83 |
| now | 56 / **9** | 66 / 20 | 42 / 55 | 20 / 81 |
| BBR, 65 ms, before | 8 / 90 | 11 / 88 | 11 / 88 | 14 / 84 |
| now | **7** / 90 | **12** / 87 | **10** / 89 | 33 / 66 |
| BBR, 150 ms, before | 6 / 91 | 9 / 89 | 6 / 91 | 3 / 92 |
| now | **4** / 93 | **10** / 89 | **4** / 92 | **2** / 91 |

`rivals.go` has the rules. `TestABacklogSharesALinkWithTCP` holds the two within a factor of four beside a simulated CUBIC, where the ratio is from 0.43 to 2.6. What we tried, in order:

| step | result, simulated unless it says otherwise |
|---|---|
| Back off as CUBIC does, at a loss while the delay has swollen | TCP's share of a short queue rose from 1 to 4% to 13 to 67. Ours of a queue of 250 ms fell from 15 to 30% to 6 to 19. |
| Ignore losses in a long queue | Back to 12 to 21% there. At first "long" was 50 ms, which left TCP a sixth of a queue of 60. At 120 our ratio fell to 0.14, so it is 80. |
| Never pause to empty a queue, and back off from our own rate | 33 to 50%. But alone on a link, our own queue then grew to 3 s. |
| Do that only after a pause has left the queue standing | 30 to 40%, and no harm alone |
| Stop heeding overflows below 35% of the best rate | Without this the real BBR left us 1 to 4% of a short queue. |
| Count a loss among the packets from before a pause | At 300 ms and a queue of 60, we had taken ten times TCP's share. |
| Count only losses that are unusual for the link | Otherwise a swell of 16 ms during a backlog on `rough` slowed the log for 15 s. The usual loss must be learnt while nothing waits: learnt from our own first burst, it gave ratios of up to 12. |

**It is not fair to itself beside BBR.** Linux's BBR does not slow down for loss. Its probes overflow a short queue by more than 11%, and add more than 30 ms to a long one, and we back off at each.
That is open. A log that uses a quarter of a link beside a bulk flow is delayed too: before the last steps above, its p99 was 0.6 to 2.7 s behind a queue of 250 ms.
Losses that TCP causes also switch late parity on, so that such a log took up to 74% of a link with a short queue. A queue of under 6 ms is not noticed at all until 11% is lost.

### The log at 275,000 writes a second
`BenchmarkFullLog` sends 40 MB/s to one peer through the emulator. The machine was busy, and sender, receiver and emulator shared three cores. Times are ms beyond the distance, at round trips of 65 and 260 ms, from single runs of 20 s.

| | floor: the link's own jitter | p99, simulated | p99, real sockets | p99.9, real | bytes ÷ payload |
|---|---|---|---|---|---|
| clean | 2 simulated, 0 real | 2.0, 2.0 | 7.2, 5.2 | 11, 16 | 1.23 |
| `rough` | 5 | 5.9, 6.0 | 11.7, 12.5 | 17, 17 | 1.23 |
| 1% | as clean | 3.4, 3.3 | 4.5, 6.9 | 12, 10 | 1.26; 1.30 since full blocks got more parity |
| 1% in bursts | as clean | 14, 16 | 15.7, 18.0 | 24, 27 | 2.37 |

Every run carried all of the load. The real runs have about 5 ms more than the simulated ones even on a clean link, and so has plain loopback, so we put that down to the machine. They were not repeated on idle cores.

**Bytes.** Headers and tags make 1.09, and four shards of parity for 32 make the rest. TCP with TLS takes 1.07. Blocks of 128 would give 1.15 by arithmetic, for nearly twice the work on parity, and were not built. The leader sends 1.6 Gbit/s to four peers.

**CPU.** `BenchmarkFourPeers` sends 40 MB/s to each of four peers over loopback. All eight ends together took 0.80, 0.87 and 0.90 cores, of which the sending goroutines had 72%.
Of the total, system calls were 41%, AES-GCM 20%, parity 9% and copying 8%. Sealing and opening 196 MB/s at the 3 GB/s that we measured need 0.13 cores, and with the kernel's share and the parity the floor is about 0.55.
Sealing seemed three times as dear as opening in the profile, and we suspected its working in place. Alone it took 423 ns for a packet in place, 483 otherwise, and opening 386. We left it.

**A new leader** starts at 20 MB/s, and needs 49. When the full log began on a quiet link, its slowest message was 100 to 150 ms late.

## What the wiring must do
Paths are those of 4f822e3. Its `peer/transport` predates today's `opening.go`, `copies.go` and BBR, so take parts and do not replace the package.

| take | notes |
|---|---|
| `peer/transport/pump.go`, `deliver.go` | As they are. `Socket.Receive` may now return no datagram. |
| `peer/transport/path.go` | But for `resolveDoubt` and `noteUse`: see below. `StartSending` now returns the secret, so call it before the hello, and `StopSending` if the verdict declines. Close the connection if `StartReceiving` fails. |
| `peer/transport/lanes.go` | Give the log a window of 65,536 chunks. Its 16,384 are 19 MB, and one resending at 40 MB/s and 260 ms needs 21. |
| `handshake.go`: `Secret`, `Region`, `Transfer`, `Datagrams`; the hooks in `link.go`, `accept.go` and `receive.go` | Datagrams only between regions. Raise the peer version. Send to the address that the control connection reached. |
| `transfer.go` | Needed, not optional. A snapshot over TCP with BBR would take the link from the log. |
| `watch.go`, `peer/route`, `replica/links.go` | These are "the transport owns paths". They replace `relay.go`, `trickle.go` and `standby.go`, but lack what `replica` has learnt of detours since 580e070. |
| `peer/parcel`, `wire/parcel.go`, `replica/parcels.go`, their fields in the codec | Apart, and last. A right answer rests on a parcel's name, so it needs the simulator and mutants. We have not reviewed it, nor `peer/route`. |
| `node/ports.go`, `node.go` | Bind UDP on the peer port, and warn if `HasSmallBuffer`. There a failure to bind stopped the node. It should mean TCP. |
| `admin`'s status and metrics of paths; `sim/network.go`; `bench`'s `blockudp` and `narrow`; `verify/packets.go` | The emulator has the faults that these use. |
| `devcluster.ReservePort` | `devcluster/layout.go` reserves a node's ports by holding the UDP ports of the same numbers, so behind proxies a node could not bind its own. |

### Why the fallback stalled for 2 s
We blocked UDP in mid-run on 4f822e3 again, at 5,000 writes a second. Writes stalled for 1,583 and 1,686 ms, and all five leases lapsed each time. The logs and the code give three causes, one after another:

1. **It decided before it acted.** Doubt takes a round trip and 100 ms, the question over TCP another round trip, and `blockedAfter` 150 ms more. That is 380 ms on the shortest link and 770 on the longest, and the logs show that spread. Nothing was delivered meanwhile, not even renewals.
2. **What had been written stayed in the path.** `Abandon` keeps it until UDP returns. The protocol had to notice the gaps and ask again, over several links in turn.
3. **TCP was cold.** `standBy` sent no fillers while UDP was in use, so the backlog met a window of ten packets. We did not measure how the last 0.8 s divides between this and the second.

This was the plan, and [the wiring](transport-wiring.md) follows it:
- Keep each message until its bytes are acknowledged. `Unacknowledged` says how many are not, and they are the last ones written.
- At `InDoubt`, send those and all new messages over TCP at once, and ask the question only to decide on `Abandon`. A frozen peer costs one full socket buffer. Encode them afresh, since each way has its own state in the codec, and number them so that the receiver drops the second copy.
- Send the control lane both ways all the time, or at least its grants and renewals. It is about 22 kB a second, and leases lapse before any doubt can arise.
- Keep today's `opening.go` and `standby.go` running under UDP, so that the TCP lanes stay open.
- Start on TCP, and move only when `Works`. Where UDP never gets through, today's code must then be all that runs, but for 5 kB a second of probes. 4f822e3 had also changed its TCP, which may be why it was worse than the first release there.

By arithmetic the stall is then a round trip and 100 ms on top of a write's usual time, or about 700 ms on `kestrel`.
