# Forwarded reads

## The problem

A node without a lease refused most reads. It sent an in-order connection's reads one at a time, since two responders could answer two of them in the wrong order, and each passed both nodes' loops.
Four pipelined connections got 4,400 reads a second. On 30 machines, one node that sat out for noise refused 14% of its region's reads, beside five healthy neighbours.

## Keeping the order

These were weighed by reasoning. Only the last was built.

| option | verdict |
|---|---|
| Borrow only the ticket from a neighbour, and read locally once its slot is applied | No values cross, and the order is the local one. But a node usually loses its lease because it is behind, and would then wait for its own applier. |
| One batch in flight for each connection | Simple. A read waits for the batch ahead and then its own, so the tail is two round trips. |
| Each reply states the slots that it showed, and the asker sends again those that are out of order | The responder needs no state. But each held read voids all behind it, whose new tickets can be held again. A hot key would starve the connection. |
| **A stream: one responder takes the tickets on arrival and looks in order** | One round trip, and the argument is the one for a local connection (R20). A move sends all open reads again. |

A read that no responder can answer goes through the log, and those behind it go back to their connection. So do those whose replies are over 16 KiB: otherwise a pipeline of large values would overrun what a node keeps for a slow client.
After such a return a connection sends one read ahead, and doubles that with each round trip.

## Noticing a frozen neighbour

A read may rightly be held for hundreds of milliseconds, so its own age says nothing. Each frame is acknowledged at once, and a peer with open reads is pinged every 2 ms. Silence is counted in those ticks, so the asker's own pause blames nobody.
A read moves when another peer promises an earlier answer. That takes about 6 ms beside a neighbour, and 85 ms if the next is 65 ms away.

**Wrong at first:** on 30 machines, a node with half of its processors stolen moved its reads 742,000 times for 729,000 reads. Every busy peer seemed late, and every idle one fresh. Each line now remembers its recent delays for half a second.
In a unit test with all peers 20 ms late, moves then stop within 15 calls. That has not run on those machines.
The same node refused 5% of its reads. The cause was not found. A rule that shed forwarded reads at a crowded node now applies only to the log.

## Measured

Five voters. Four are 2 ms apart by the emulator's proxies, and one of those is kept from asking for a lease by a patch. `perch bench --client in-order` gives it 100,000 keys a second of `steady`, on four connections, with 1,250 writes. Each run is 10 s, on 32 quiet cores.

| | failed | p50, ms | p99 | `PING`'s p99 |
|---|---|---|---|---|
| a24aee12, three runs | all | | | 0.8 to 9.6 |
| 5fcbb0d1, three runs | none | 4.4 to 4.8 | 6.5 to 7.0 | 1.0 |
| fecc67f8, three runs, patched to use TCP as within a region | none | 4.1 to 4.2 | 6.3 to 7.0 | 1.0 to 1.1 |

**The aim of `PING`'s + 5 ms is missed,** by 0.3 to 0.9 ms in the last row. In the second, the link was not yet off the loop: accepted sockets belong to the peer port's workers, which the loop relieves while it naps. Taking the socket out of that poller cut the median from 3.4 to 2.7 ms at 2,000 keys a second, and from 4.6 to 3.5 at 100,000, on four busy cores.

### Lossy links between regions

**The link was at first TCP everywhere,** so one lost packet held all reads for a round trip. A tester found that. Between regions, its frames now ride the read lane's datagrams, which have parity and detours.
Sending each frame both ways was not built: under loss TCP carries too little to keep up with its copies.

The slowest read of each second, in ms, at a round trip of 140 ms. The last row is one run.

| | 2% lost | 5% | 10% |
|---|---|---|---|
| a24aee12 | 170 to 230 | 170 to 210 | 170 to 200 |
| The link over TCP | 210 to 330 | 390 to 1,190 | 330 to 1,530 |
| The link over datagrams | 142 to 156, at all three | | |

## What it costs, and what is left

- Beside an earlier release there is no link, and reads go through the log. `wire.Query` is only refused.
- Within a region the link is TCP, and takes no detours. The simulator models every link so.
- A forwarded read is still copied and made pending like a held one, which costs the asker several microseconds. That, and not the link, limits its rate.
