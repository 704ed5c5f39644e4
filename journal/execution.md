# Slow commands run off the loop

## The problem
One goroutine renewed leases and ran every command. The [account of work](work-account.md) kept a command under 50 ms, and keys on disk were read one to a turn. Scripts and
large collections would need more than that, and a lease that neighbours guard lasts only tens of milliseconds.

To see the harm, we made one `DEL` spin for 500 ms, and sent it five times into 2,000 writes and 5,000 reads a second on `kestrel`. The spin was a patch for the trial only.
Three runs in turn, on a busy machine, where `PING` p99 was 7 to 12 ms:

| | on the loop (e86d86d) | on a worker |
|---|---|---|
| lapsed leases | 25 / 25 / 25 | 0 / 0 / 0 |
| failed requests | 1,072 / 974 / 1,010 | 0 / 0 / 0 |
| read p99, ms | 657 / 653 / 653 | 33 / 35 / 35 |
| write p99, ms | over 1% refused | 321 / 316 / 313 |
| the longest write stall, ms | 823 / 807 / 807 | 336 / 332 / 323 |
| the `DEL` itself, ms | 711 to 728 | 714 to 759, and then about 1,340 |

The later `DEL`s first waited for their user's debt of work, since a job is now charged by its time.

## The options
| | |
|---|---|
| A second goroutine runs and settles every command, and the loop keeps the rest | Not built. It would take about 55% of the work off the loop, so we estimate 250,000 writes a second at best. But marks, tokens and watches would have two writers, whose races the simulator cannot see, or marks would come off a round late. |
| Every command is a job for a worker, and the loop commits the results | Measured once, by setting the budget to zero. At 100,000 writes a second the loop took 8.3 µs a write, the p99 was 469 ms, and 537 writes were refused. |
| **Try each on the loop with a budget, and make a job of what does not fit** | Chosen. About 5.3 µs a write, p99 of 316 to 329 ms, and none refused. |

A small write's own function is a tenth of its cost to the loop. The rest is marks, order, tokens and the table, which a worker cannot take over. So a job only adds to it.

## How it works
`replica/execute.go` and `kv/execute.go` have the details. A command's function already saw nothing but its `call`, and only noted its changes. So it can be given up at any point and run again
elsewhere, and needs no estimate to say where it should run. The account stops it at the same point in both places. Only `FLUSHALL` and the first release's `WATCH` changed
anything by themselves, and they now leave an *effect* for the commit. Reading keys from disk one at a time is gone.

A script needs only to be such a function, with a tariff. If it is estimated at over 8 Mi units, it goes straight to a worker.

**Chains.** By default nearly all writes are on one chain, so one slow command would still have delayed them all. Its origin now says in the entry that it expects it to be slow. The leader keeps
that off the chain, and with it whatever must wait for it (`policy/schedule/detours.go`). Without the second part, the next write to one of its keys stops the chain instead.

## What we got wrong
- At first a chain's slots began in any order, and waited with their results. In a backlog, one slot that waits for a key then makes thousands behind it start, wait, and come back
  with cold caches. That cancelled every other gain of the same day. They now also *begin* in log order.
- Jobs hid three older guards from their mutants: users' turns, and two reasons for a user's own chain. Each now has a scenario in which workers cannot help.
- We dropped the rule that long commands count double toward a user's rate, since they no longer stop the loop. `FLUSHALL` still does, and another user's slowest write went from 904 to 1,314 ms. It is back.

## The simulator
A job runs after a delay and reports after another. Two seeds in five also make jobs of 5%, half or all of a node's commands, with delays of up to 500 ms. The simulator has as many workers
as jobs, so it does not cover the host's sharing of them. Ten mutants guard the new order.

## Not done
- Committing is in proportion to what a command changed, and is on the loop: up to 10,000 keys or 16 MiB.
- A command that is slow unforeseen, such as one on a few keys of a slow disk, still delays its chain.
- A user's costly commands are limited to half a core in the whole cluster, however many workers there are.
