# Paths, leadership and the stalls of promise 5

## The problem
`Replica` judged links and leaders in seven files that shared its fields. `watchLeader` subtracted nine excuses from a leader's lateness. Seven known stalls broke promise 5, and the simulator knew loss only as TCP suffers it.

All figures are from the simulator, unless they say otherwise. Real processes had two cores of a busy machine.

## The simulator's packets
To run `peer/datagram` on every link would mean sealing and parity for each message. So `sim/packets.go` only draws the fate of a message's packets, against the real package's choice of parity.
Each repair takes the longest that it can, and each lane keeps its order. Links that block UDP, and those within a region, are as before.

`TestTheModelIsNoKinderThanDatagrams` runs a real path beside the model, under five kinds of loss and four loads. This is the time beyond the distance, in ms, with 5 ms of jitter:

| | p50: model, real | p99: model, real |
|---|---|---|
| `rough`, 300 bytes each 25 ms | 4.6, 2.5 | 5.0, 4.9 |
| `rough`, 3 MB/s | 4.9, 4.5 | 11.8, 5.3 |
| 5% loss, 3 MB/s | 8.0, 4.7 | 12.0, 8.9 |

Those rows are from the first model, and the test found that too kind in two ways. A quiet link's first megabyte leaves before its loss is known, so it has too little parity. And an outage behind a backlog costs a round trip.

**Where it is still kinder.** A link with no loss has no limit on its rate, unless a test gives it one. A narrow link counts no parity, and loses nothing when it is full. The move from UDP to TCP in mid-run is not played.

Ten minutes on `rough` bring no change of leader, and no read leaves its node (`TestARoughNetworkBringsNoTakeover`).

## Two packages
We first moved the code, and changed no behaviour. All 1,784 short runs kept their digests. We did not start from 4f822e3's `peer/route`, which lacks a dozen later fixes.

- `peer/route` has the ways, degraded links, full links and the standby rule.
- `policy/leadership` has suspicion, patience and the order of backups. It reads a `View` and returns advice.

The router runs on the loop, and not in the transport's goroutines. Its input is the reports, which only the loop has, and the simulator can then run it unchanged. The transport gives it a `Reading` of each link.

| the old excuse | now |
|---|---|
| slow start, a full link, a large write | one number from `route`: `Path.Queue` |
| lost packets on a full link | `Path.Stall`, and only over TCP |
| a heavy log, or an overload | still in `replica`, since that queue is the leader's own loop |
| a general delay, a cut | in `leadership`: this voter cannot judge while it hears no majority |
| a roll call, a long tail | in `leadership`, and only in a restart |

So most were moved or merged. Only one was dropped, and only over datagrams. TCP still needs the rest wherever UDP is blocked.
We meant to take the queue from the sender's transport. But a proxy hides it there, and a sick leader is no judge of its own case, so the receiver still estimates it.

## A wait and a trip that overlap
A takeover was a trip for the leader's last message, 165 ms of patience, and then trips for the suspicions, the promises, the log and the reports.
Voters now say that they *miss* the leader after 60 ms. One that has waited out its own patience, and 40 ms more, may count those misses as suspicions. The word travels during the wait.

| worst resume of 12, ms | `kestrel` | `wide` | `far` |
|---|---|---|---|
| before | 571 | 747 | 903 |
| after | 550 | 670 | 850 |

We feared more needless takeovers. These are the leaders, of eight on `kestrel`, that a freeze unseated:

| freeze, ms | 130 | 145 | 160 | 175 |
|---|---|---|---|---|
| before | 0 | 0 | 4 | 8 |
| after | 0 | 1 | 5 | 8 |

By arithmetic we had expected the limit to be 190 ms. It is lower, before and after.
A promise on one voter's own word would save the rest of that trip. It was not tried, since any single cut link would then cost a takeover.

## The stalls
| case | before, ms | after | what did it |
|---|---|---|---|
| [2% loss on `kestrel`, 0.3% on `far`](bugs/packet-loss-breaks-promise-5.md) | up to 1,473 | under 1,000 | datagrams |
| [a megabyte on quiet TCP](bugs/large-value-breaks-promise-5.md) | 2,176 | under 1,000 | [parcels](parcels.md) |
| [a burst on narrow links](bugs/one-pause-stops-writes-for-minutes.md) | 1,772 | 859 | see that page |
| [two links cut on `wide`](bugs/detour-through-the-paused-leader.md) | 1,223 | 954 | misses, and no detour through the leader |
| [a backup that was cut off](bugs/takeover-with-a-second-sick-voter.md) | 1,052 | under 1,000 | a steady ranking; misses alone left 1,044 |
| [a voter that hears only a relay](bugs/relay-keeps-a-leader-without-a-majority.md) | 1,153 | 791 | it counts as served only while it keeps up |
| [two relays from the leader](bugs/voter-two-relays-from-the-leader.md) | no writes | writes | detours through two peers |
| [a slow backup on `wide`](bugs/slow-backup-takes-over.md) | 15 of 24 over 1,000 | 2 of 24 | misses |
| [the backup pauses 400 ms after the leader](bugs/takeover-with-a-second-sick-voter.md) | 1,200 | 1,192 | **still open** |

Each page says what is left.

## What went wrong on the way
- **New detours broke a reader.** They put it back in touch with its region's voter, over a way that carried no log. It took that voter as its feed, and never left. A reader now prefers a feed that it hears directly.
  So a cut within a region sends a second copy of the log into it, where a detour through a neighbour used to serve.
- **The steady ranking first kept old demotions.** It started from the last leader's list, with its places lost for want of a lease. Three tests then had their leader in the wrong place. Each leader now starts afresh, from distances alone.
