# Where the slowest reads go at 275,000 writes a second

**With `tagged` clients, read p99 is now usually within `PING`'s + 2 ms, but `PING`'s own is 2 to 3 ms, and not 1. With tokens, and in an overload, the aim is missed by far.**
This follows [write-tails.md](write-tails.md). Most of the gain is the applier's short path for `SET` and the larger slots, which were built at the same time.

Runs are `internal/lab/cases/writes.sh ./perch --keys 2000000` for 12 or 15 s, on a 32-core EPYC virtual machine that ran nothing else. Figures are p99 in ms. No answer was wrong.
A run's host decides more than most changes do, so variants ran on different nodes of one cluster, and changed places between runs.

## Where the time goes
From Go's execution traces of two followers. A packet comes every 250 µs, so a gap between the workers' turns is a wait for any request. The rows give the percentage of all time.
A trace does not see the kernel's queues, so those count as waiting for the network, or as running.

| | 03efc287, two runs | with the short path and larger slots, one run |
|---|---|---|
| **A request would have waited over 1 ms** | 5.8 to 7.0 | 2.0 |
| the worker waits for the network, while Go has a processor to spare | 3.7 to 5.0 | 1.2 to 1.3 |
| it is ready, behind other goroutines | 0.6 to 0.9 | 0.3 |
| its own turn is long | 0.5 to 0.7 | 0.3 |
| nobody looks at the network, since all processors are busy | up to 0.5 | under 0.1 |
| any of those during a collection | 0.2 to 1.1 | 0.2 |
| **The applier has had no rest for 5 ms**, which holds read-backs | 52 to 58 | 3 to 6 |
| of that, during a collection | 0.5 to 3.4 | 0.9 |
| waiting for a processor at other times | 0.6 to 1.1 | 0.1 to 0.2 |
| waiting for locks | 0.0 | 0.0 |
| The applier runs | 65 to 79 | 57 to 59 |
| A collection marks for, ms | 82 to 154 | 35 to 46 |
| The longest pause of the world, ms | 0.4 | 0.5 |
| A node's threads wait in the kernel's queues, ms a second | 460 to 530 | 380 to 420 |
| `PING`; reads; read-backs, in the five regions | 5 to 12; 26 to 83; 39 to 94 | 2.1 to 2.7; 2.4 to 3.5; 3.0 to 6.5 |

The first column's machine could hardly carry the load, and refused up to a tenth of it.

- **Read-backs waited for an applier with no time to spare.** The collector, sets and locks were small beside that.
- **A `PING` waits mostly for a thread to wake.** This kernel puts a waking thread behind a running one while a core sleeps, and the applier was running in most of those gaps. Some gaps are the generator's.
- **About 1 ms of `PING`'s p99 is the generator's, or that of sharing a connection with writes.** A probe on a connection of its own saw 1.4 to 2.5 where the generator saw 2.1 to 2.9.
  One probe in six also saw a single stall of 30 to 700 ms, which no other connection saw. We suspect its real-time thread beside Go's monitor, but did not show that.

## What gained
**The worker that waits in the kernel stays under heavy writes.** It had been switched off there, because it held up the applier. That rule is deleted.

| each figure is one follower in one run | without it | with it |
|---|---|---|
| the probe, leaving out its stalls | 1.4, 1.5, 1.6, 1.6, 1.7, 2.1, 2.6, 3.1 | 0.55, 0.63, 0.67, 0.68, 0.77, 0.90, 0.92, 1.1 |
| `PING` of `in-order` clients | 2.0, 2.1, 2.7, 2.7 | 1.1, 1.5, 1.6, 1.6 |
| their reads, in the same runs | 11, 17, 14, 29 | 13, 15, 32, 18 |
| `PING` of `tagged` clients | 7.8, 2.5, 2.8, 2.9 | 8.0, 1.8, 2.0, 2.8 |
| their reads | 10, 11, 3.0, 3.4 | 14, 3.1, 2.8, 3.0 |
| `PING` while a million writes are offered | 7.6, 8.3, 9.0 | 5.8, 5.1 |

It costs up to 0.1 core. Threads wait twice as long in the kernel's queues, and in five earlier runs read-backs were about 3 ms slower with it. So **reads as a whole gain nothing under this load,** of which a third are read-backs.

With five nodes and the generator overloading six busy cores, leases lapsed in one run of three with it, and in one of three without.

**A refusal allocates nothing.** One takes a node about 0.7 µs by a profile, half of it in parsing. So 140,000 a second take a tenth of a core.

## What did not
| | result |
|---|---|
| Time slices of 100 or 500 µs for every thread | The probe saw 1.7 to 2.8, as without. |
| The applier locked to a thread, with a core to itself | No better in two runs, and `PING` took 15 and 23 in two others. |
| The worker and the applier kept to different cores | Read-backs took 6 to 19, against 3 to 9. |
| The applier boosted like the worker | No gain that repeated. Five such threads on shared cores could starve the loops, too. |
| The worker without its extra processor | The probe saw 0.7 and 1.4. But that leaves three cores for a peak that needs more. |
| The worker with its short slice only, as without privileges | The probe saw 1.4 and 3.4. **So such a node may gain nothing.** |

## Memory
A follower took 3.1 GiB where 0.10 took 1.9. In a heap profile, 60% of what was live were batches' compressed forms. Each was dropped by a cleanup, one collection after its batch.
So the garbage of one cycle counted as live in the next, whose goal was five times that. The compressed form now travels with its batch, and followers take 2.0 to 2.4 GiB.
A growth of 100% in place of 400% had halved the memory by itself, with no loss that we could see beside that machine's noise. It was not kept, since a collection still delays the applier.

## Calm reads, and their cost
`perch bench` with 20,000 reads and 2,000 writes a second, for 4 s on ten cores, in turn with 0.11. Each build ran its own generator.

| read p99 | 0.11 | now |
|---|---|---|
| `tagged` | 1.03, 1.00, 1.00 | 0.99, 0.91, 0.97 |
| `in-order` | 0.60, 0.70, 0.59 | 0.65, 0.61, 1.10 |
| `pool` | 0.65, 0.63, 0.66 | 0.70, 0.58, 0.68 |
| `edge` | 1.16, 1.22, 1.04 | **1.35, 1.29, 1.26** |
| `sessions` | 0.62, 0.52, 0.61 | 0.60, 0.57, 0.62 |
| `hot` around a frozen voter, over `PING` | 1.08, 1.06, 1.10 | 1.13, 1.16, 1.00 |

By way of an edge, reads and `PING` were slower in each turn. That was not traced.

**The tenth of reads for each CPU-second that 0.11 lost was not found.** This build and 0.10 ran side by side on a busy Xeon, a core each, with and without pipelines and writes.
This one cost 2% more, and 2% less once they had changed places. An earlier build had cost 7 to 28% more in one run, with a profile of the same shape. It was not measured on a quiet machine.

## What stands in the way
- **Tokens.** With `in-order` clients, read-backs take 17 to 65, and reads 11 to 32, since the reads of a connection wait behind them. A last run on a noisier host had reads at 20 to 48.
  Its trace shows nodes at 3.3 cores of four, and an applier without rest for 27% of the time, hardly any of it in a collection.
- **An overload.** Offered a million, nodes carry 324,000 to 363,000. Read-backs then take 37 to 136, and in the two farthest regions other reads take 100 too, as if slots came after their horizons.
  The pace leaves a standing queue, and no change at the connections can shorten it.
- **A collection** takes 1% of the time, so it sets p99.9, which is 7 to 25.
