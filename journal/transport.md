# A transport for links that lose packets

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

We raised the budget at first (fec2951), which was a mistake: the test was right. It is back as it was, and **one spare shard** fits it. In turn on one machine, with `--lose-bursts 1%` and the command in [transport-runs.md](transport-runs.md#loss-on-one-machine):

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

**Datagrams are 1,232 bytes**, which every IPv6 path must carry. That spares a search for the path's MTU, for about 1% more bytes.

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

[The runs](transport-runs.md) have the figures on real machines.
