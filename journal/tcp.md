# TCP between regions

## The problem
The [first run at full load](runs/full-load.md) had a write p99 of 539 ms against a floor of 265, and a takeover that stalled writes for 1.6 s. Neither showed on one machine,
where a proxy makes the distance and TCP itself sees none. We suspected lost packets. That was wrong.

All figures are from five virtual machines of 8 cores, one in each site, with the `kestrel` delays, 25,000 writes and 200,000 reads a second, and a generator on each machine:

    perch bench --config F --keys 2000000 --skip-load --reads 200000 --writes 25000 --regions R

## The tail was BBR
`ss -ti` showed next to no retransmissions, but the machines' default congestion control was BBR. Every ten seconds it cuts a connection to four packets for 200 ms, to measure the round
trip. A write waits for several connections, so some percent of writes met one of those. Reports were held up too, for long enough that healthy holders were barred.

| write p99 in the worst region, ms | BBR | CUBIC |
|---|---|---|
| no loss | 484 | **276**, and 275 with packets of 1,500 bytes |
| packets of 1,500 bytes, and one in 10,000 of the leader's lost | **602, 602, 581** | 722, 814, 657, with a median of 424 in one run |

So lanes ask for CUBIC, or for Reno where that is not allowed. On a link that loses packets neither comes near the floor, since each loss holds up every write for a round trip, and CUBIC's window
may not carry the log at all. A second copy of the log by another way would hide a loss, for twice the bytes; it was not built.

We first left the choice to a flag (b0cb035). Then an import on 15 machines made losses of its own, 0.3% of packets, and CUBIC held the farthest link to 15 MB a second. No one setting suits both, so a lane
now turns to BBR for 30 s whenever losses keep bytes waiting for its window (`transport/congestion.go`), and snapshots always ask for it.

That now holds only for near lanes and narrow links. Other lanes have BBR at all times, and [start it afresh before it would pause](bugs/packet-loss-breaks-promise-5.md#the-fix).
That was measured on one machine, by `internal/lab/takeover`, and not on the five above. At 25,000 writes a second, the p99 of three spells was 383 to 468 ms, against 345 to 777 before, with both short of cores.

## The stall was slow start
The connections to and from a backup are quiet until it leads, and must then carry 3 MB a second and a backlog. With CUBIC, which unlike BBR forgets the window of a quiet connection, it got worse.
The leader is paused for 3 s; the stall is that of the worst other region.

| step | packets | stall, ms | ballots |
|---|---|---|---|
| CUBIC alone | 60,000 bytes | 3,418 | 4 |
| short promises go on the control lane; a new leader's lateness is excused | | 1,392 | 1 |
| and the receive window is open from the start | | 779, 785 | 1 |
| the same | 1,500 bytes | 1,668, 1,667, 1,664 | |
| and the quiet ways are kept open by the protocol (8df3ab4) | | 919, 710, 757 | |
| **kept open by the transport instead** | | **761, 763, 754** | |

- **A promise queued behind the writes** that its sender had just resent, as it waits for a sync and they do not. Phase 1 took 395 ms where it should take 100.
- **Each new leader looked slow and was replaced**, by one that had to start from nothing too. Probes are now excused a round trip for each doubling that the backlog needs. We first
  counted any arriving entries as progress. That failed in the simulator, where a whole batch can take seconds to arrive.
- **Linux offers 64 KiB at first.** `SO_RCVBUF` is capped at 208 KiB on many systems, and ends the buffer's own growth. Raising the listener's low-water mark for a moment has neither fault.
- **The sender's window falls to ten packets.** We meant to leave that to operators, who can raise `initcwnd`, until we had measured it: on an ordinary network it breaks promise 5 by default.
  Padding at the log's rate would keep the window, for twice the bytes between regions. But TCP counts packets, so tiny ones do as well: at most 1,000 a second, of 9 bytes, on the few ways that the next failure
  would need. The first version sent empty messages from the protocol's loop, at a rate made for small packets. The transport knows the packet's size, and its fillers never reach a loop.

The simulator now has slow start (`Faults.FirstWindow`). Without the fillers its stall is 2,964 ms for a paused leader, and 1,110 for a paused voter whose reader must take the log from afar.

At first only the first backup's ways were kept open, and a takeover without it took about 1.7 s. [All ways between voters are now](bugs/takeover-is-cold-when-backup-is-down.md).
