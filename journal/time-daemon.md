# The time daemon

A stamped write makes a read wait for the doubt about the time. With `max_clock_offset` that doubt is one number, which an operator must guess for the worst machine on its worst day, and nothing
tells a node when its time service has died. A time daemon knows its own error. R17 lets each node use that.

## The source
| option | |
|---|---|
| The kernel's `maxerror`, by `adjtimex` | It works with any daemon, but grows by 500 µs a second: 32 ms between updates at the usual 64 s. It knows nothing under `chronyd -x`, so it could not be tested without taking over a machine's clock. Not built. |
| ClockBound's shared memory | It needs a second daemon, which gets its figures from chronyd. Not built. |
| **chronyd's tracking report, on its loopback command port** | Chosen. It needs no privilege, and `facebook/time` speaks the protocol with no further dependency. |

The report cannot be taken at its word. We saw a real chronyd 4.3 call itself synchronised in two states that give no bound: with `local` as its only source, and after its server was killed. So those are refused by name and by age.
It also knows nothing of a step that something else makes. That is why a step needs fresh updates from the daemon as well as fresh comparisons.

## The interval rides on the monotonic clock
A reading is carried forward on the monotonic clock, and a mark's deadline is worked out once, at receipt. So the read path is as it was: it neither knows of the daemon nor makes a system call for it.

But chronyd slews the monotonic clock too, by up to 8%, where we allow 0.05% for drift. chrony's own formula adds the whole pending correction to the error. That is safe, but under `-x` the correction is never
worked off, so a clock that is 30 ms out would cost 30 ms for ever although its error is known to microseconds. We apply the correction, and add how far the corrected time has *moved* against the monotonic
clock in the last second. That one rule covers a new correction, a slew under way and a daemon that changes its mind, and needs no threshold.

It cannot cover marks that were placed before a fast slew began. Our first scenario began one without warning, and got stale reads in 4 seeds of 4. No reading can foretell that, so the documents list it among
what cannot be noticed, and the recommended `maxslewrate 250` rules it out. The scenario now starts a node in the middle of a slew, and fails without the rule.

## A peer's word
"True time has passed X" would be of little use if it were only as fresh as the last report, which on a quiet link is 50 ms old. The hearer lets it grow on its own monotonic clock. It counts only nine tenths,
since a node without a bound is just the one whose clock may be slewing. Words expire after 500 ms and are never passed on, or one wrong clock would be believed for ever.

## A poor clock
Stamps are planned for the voters' median error. Planning for the worst is the mutant `R17/plan_for_the_typical_clock`, and slows every node. A leader with a poor clock would stamp by its own wrong middle, so it
hands over just as one with no bound does. At first it fled to the worst place: placement rated every other voter "no better than the leader", and the first name won. Writes at `sae` took 391 ms instead of 299.

## What we measured
`kestrel` on one busy machine, real processes and real chronyds (`TestClocksFromRealDaemons`). One key is incremented and read at every node. Read p99 in ms, one run:

| at `sae-1` | there | the worst other node |
|---|---|---|
| a good clock, ±0.04 ms | 0.7 | 1.6 |
| an error of 100 ms, and 90 ms slow | 76 | 0.7 |
| chronyd stopped | 214 | 0.8 |
| chronyd unsynchronised | 217 | 0.9 |
| chronyd's server 100 ms wrong, and admitting nothing | 213 | 0.8 |
| the wall clock stepped by an hour, either way | 217 | 1.8 |

No read was stale. With the responder going by the middle of its interval, the same test finds a stale read at the poor clock.

`perch bench --workload hot --client in-order`, 20,000 reads and 2,000 writes a second, 15 s, one run each, worst region:

| | read p99 | `PING` p99 | write p99 |
|---|---|---|---|
| `clock_source = "daemon"` | 2.3 | 2.4 | 300 |
| the same with no daemon at `sae-1`: there | 217 | 2.0 | 347 |
| and at `apn-1` | 2.2 | 2.1 | 301 |
| `max_clock_offset = "1ms"` | 2.2 | 1.8 | 300 |
| no bound anywhere | all time out | 1.1 | 282 |

The last row is the price of losing every daemon at once under that load. Without stamps there are no chains, so the waits of one connection add up (R20).

On loopback the error is a few tens of microseconds, most of it our own allowance for drift. A real network adds half the round trip to the time server.

A minute of `perch verify`, with the daemon of two nodes killed every ten seconds, found 84,754 reads linearizable. None of 8,000 seeds of `TestDaemonSeeds` failed, and 5,763 of them had stamps in true time.
`spec/stamps.pml` checks the rule with R9 and R20.

## What is left
- A node gains a bound only when a majority of voters have a working daemon to compare with. That keeps the tripwire simple, at the price of speed in the middle of a rolling change.
- A day with a leap second has no bound.
- The first Spin model kept each node's interval as state, and took minutes. Drawing it afresh at each look allows more behaviour, and takes seconds.
