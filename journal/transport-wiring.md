# Datagrams between regions, with TCP standing by

## The problem
[The transport](transport.md) was in the tree, and nodes did not use it. Its first wiring, in 4f822e3, stalled writes for 1.6 to 2.1 s when UDP was blocked, and every lease lapsed.
It decided before it acted, left what it had sent in the dead path, and met a cold TCP.

All figures here are from real processes on five cores of a busy machine, with `in-order` clients and clocks within 1 ms. They are single runs.
The generator was 1 to 3 ms late at low rates, and 10 or more at 25,000 writes a second. So `perch bench` calls most of them void, and their latencies are upper bounds.

## What was built
- **Messages are numbered, and kept until acknowledged** (`outbox.go`). TCP and UDP each read them from a place of their own, and the receiver passes each once and in order (`merger.go`).
- **At the first sign of trouble they go both ways** (`ways.go`). Only then does the path ask over TCP whether UDP is blocked.
- **The control lane is copied to TCP all the time,** every 25 ms, without the reports that later ones replace. A lease's margin is 180 ms, which is less than it takes to notice anything on a long link.
- **A session outlasts its connection.** The secret is a note on the control lane, and no part of the hello. On a lossy link TCP may time out while UDP does well.

We considered sending the path's own chunks through TCP, which needs no numbers. But where UDP never works, the code that runs should be the code that has always run.

**The first sign is new.** `InDoubt` counts from the first packet after the last report. When only the outward way is blocked, that makes two round trips and 100 ms, and it waits for four sendings when only large packets are.
`OverdueAt` counts from the oldest packet without an answer, and reports count packets of full size. On simulated time all three cases then show within a round trip and 60 ms.
A first version took any resending without a recent full packet for a black hole. A sender that paused for a full queue then looked blocked, and would have sent everything twice.

## When UDP is blocked in mid-run
The usual stall is a write's own time: 310 ms, or 340 to 410 at the higher rates. No run had a new ballot or a failed request.

| fault | writes a second | stall, ms | lapsed leases |
|---|---|---|---|
| 4f822e3, all links | 5,000 | 1,583, 1,686 | 5 |
| all links | 5,000 | 427, 425 | 0 |
| all links | 25,000 | 512, 470 | 0 |
| from the leader only | 5,000 | 482, 483 | 0 |
| above 1,000 bytes, through proxies | 5,000 | 506, 490 | 0 |
| the same as packets, where the kernel then learns to fragment | 5,000 | 618 | 0 |
| all links, no BBR, no fillers under UDP | 15,000 | 1,126 | 1 |
| with fillers on the links that stand by | 15,000 | 1,116 | 1 |
| and on any link that carries writes | 15,000 | 475 | 0 |

The second of those last three was a wrong guess. The cold links were those to the leader, which no standby names. Lanes with BBR keep their window, and get no fillers under UDP.

With UDP blocked from the start, on `rough` at 2,000 writes a second, read and write p99 were 77 and 560 ms, with two changes of leader in 30 s. 4277865 had 117 and 550, with three. Neither lost a lease.

**No workaround for TCP was deleted.** Openings, fillers, the choice of BBR and the copies on a second lane are what makes the fallback as good as that release.

## Loss
At 5,000 writes and 5,000 reads a second:

| | read p99 | `PING` p99 | write p99 | lapsed leases | MB/s between regions |
|---|---|---|---|---|---|
| `rough` | 3.5 | 3.6 | 316 | 0 | 12.3 |
| 1% at random | 3.2 | 3.5 | 307 | 0 | 13.1 |
| 1% in bursts | 6.1 | 5.8 | 326 | 0 | 19.7 |
| 1% at random, TCP | failed | 4.2 | 629 | 22 | 6.8 |

Twenty pauses of the leader on `rough`, at 25,000 writes a second: writes resumed after 591 to 753 ms in nineteen, and after 973 in one.
That one had a stall of 1.1 s, another of 1.8 s as the leader woke, and 7,339 failed writes. The cores were full, and the generator was 75 ms late. We did not find the cause.

**More parity on a link with steady loss.** One more field in a report moved the draws of `TestALostPacketCostsMilliseconds`, and it failed at 1% and at 5%. These are runs of 30 s with a stall, of 60 seeds:

| | 1% | 5% | bytes ÷ payload at 1% |
|---|---|---|---|
| before | 1 | 5 | 1.39 |
| a steadier estimate of the loss (a wrong guess) | 3 | 3 | 1.40 |
| and blocks that fail a fifth as often, which broke two other tests' budgets | 0 | 0 | 1.43 |
| parity for 1.5 times the steady loss, unless the link is full (kept) | 0 | 0 | 1.43 |

## The cost on a clean network
| writes a second | | MB/s between regions | packets a second | leader's cores | a follower's |
|---|---|---|---|---|---|
| 2,000 | TCP | 4.0 | 21,500 | 0.43 | 0.37 |
| | UDP | 8.4 | 12,500 | 0.53 | 0.44 |
| 25,000 | TCP | 17.9 | 34,400 | 0.75 | 0.70 |
| | UDP | 23.6 | 23,600 | 0.85 | 0.70 |

Every report is sent three times, which matters at low rates. The loop does not read the UDP socket itself between naps, as it does TCP's. That might save most of the 0.07 cores, and was not tried.

## The full log
`BenchmarkANewLeader` sends four peers half a second of backlog and then 40 MB/s each, over loopback. The first new message was 195 to 254 ms late, and one a second later under 2.

| change | before | after |
|---|---|---|
| A link that stands by starts at three times the log's rate. Simulated: seconds of log delivered in the first second | 0.58 | 1.41 |
| The kernel keeps a run of datagrams in one piece (GRO). Cores of all five transports, where TCP takes 0.56 | 1.25 | 0.91 |
| That, and proxies that batch and hold 32 MB. The slowest of four links in `BenchmarkFourPeersByProxy` | 22 MB/s on 2.3 cores | 40 on 1.7 |

The leader's sending goroutine takes 0.56 cores: 28% sealing, 19% system calls, 16% parity and 13% encoding. Larger datagrams would save little of that, and were not built.

## Snapshots
A node asks for one as soon as it starts, before its path works. So the source waits for up to 1 s, or every snapshot would go by TCP.
About 50 MB took 14 s on an empty link. The spare limit now grows faster until it first meets a queue, which gave 6.7 s. TCP took 4.2.

## A narrow link after a pause
At 10 Mbit/s and 3,500 writes a second, a follower was paused five times. As it woke, writes stalled for 0.7 to 1.1 s, with six new ballots. Another run had shown 3.3 s.
The new session had forgotten the link's capacity, and began at 20 MB/s. It now inherits that: the stalls were 0.35 to 0.76 s, with three new ballots in one trial.
The first pause of that run stalled writes for 1.4 s and cost eight lapses. Tests were being built and run on the same cores, but we did not prove that to be the cause. A second run, alone on them, had no lapse or ballot, and no stall over 0.84 s.
With no repeats of reports during a backlog as well, the stalls were 0.4 to 0.5 s. But behind a short queue a lost report then cost a round trip, and three tests failed, so that was not kept.

## Open
- UDP whose rate is limited by a shaper with a queue looks like a narrow link, though TCP might be wide. Unlike [a policed path](bugs/lossy-udp-is-never-left-for-tcp.md), it is left only if a chunk is lost four times while no answer comes.
- A link that the log nearly fills has less room than with TCP, for parity and repeated reports. A waking follower can still cost a takeover there.
- Nothing here ran between real machines.
