# Hot keys

With one Zipf 0.99 ranking for reads and writes, a fifth of all reads meet a write in flight, and read p99 is 152 ms on `kestrel`.
Figures are p99 in the worst region and the worst trial, in ms, on simulated time unless they say otherwise.

## Holding, forwarding or scheduling
A million keys, 20,000 reads and 625 writes a second, three trials. To repeat it, check out commit 6179844 and run
`go test ./internal/lab/sim -run TestAlternatives -v`; its two `stated_110` cases fail, as they should.

| | `kestrel` read | write | `far` read | write |
|---|---|---|---|---|
| hold from receipt, five responders | 152 | 274 | 303 | 459 |
| forward to the leader, the only responder | 235 | 190 | 605 | 459 |
| **schedule (R9), clocks within 1 ms** | 0.6 | 292 | 1.4 | 463 |
| **schedule, within 50 ms** | 49 | 293 | 50 | 508 |
| schedule, within 250 ms | 228 | 313 | 249 | 612 |
| stated minimum delays, 100% of the true ones | 0.1 | 291 | 0.8 | 461 |
| 90% | 12 | 291 | 16 | 461 |
| 70% | 38 | 291 | 46 | 461 |
| 50% | 64 | 291 | 76 | 461 |
| 1% | 127 | 290 | 149 | 461 |
| 110% | wrong answers in every trial | | the same | |

Forwarding is worst for reads, since a forwarded read is then held as well. Scheduling wins. The row for 250 ms showed a mistake: stamps made
reads slower than holding. The leader now stamps only if holding would take longer than the bound, and that row is 153 and 273 on `kestrel`.

## Minimum delays instead of wall clocks
The last six rows follow *Asymmetric Linearizable Local Reads*. Each responder gets a stop time on its own monotonic clock, and a report
that must have taken the link's minimum delay proves how far that clock has come. Reads wait for the part of the longest one-way delay
that the operator did not vouch for. It ran in the real replica, under the simulator only.

It does beat poor clocks: a bound of 50 ms, once the operator vouches for about two thirds of every delay, and its writes do not suffer from skew.
It was removed because it does not win overall:

- To match clocks within 1 ms, the stated delays must be within 1% of the true ones.
- It takes a promise for each direction of each link, 20 for five regions, about routes that the operator does not control. Measuring one direction takes good clocks.
- It trusts no less. A route that became 10% quicker than stated gave wrong answers, and time services at least keep their promise up by themselves.
- Each stamped entry carries a time for every responder instead of one.

It is the thing to bring back for a network with known fibre and no time service.

## What a stamp costs a write
If no read may wait longer than the bound, a write cannot be answered before the writer's own clock shows the time at which the last responder
hears of it. That is the farthest writer's way to the leader, plus the longest wait for reports, plus the skew between those two nodes.

- On `kestrel` it is 280 ms, against a floor of 265. With `sae` 50 ms ahead of `apn`, writes took **337 ms** under a leader in `use`, and no choice of stamp
  helps. A leader in `usw` does, and is 3 ms worse for other keys. So a leader whose stamps are over budget now hands over.
- On `wide` it is 370 ms under the best leader, against a floor of 320. **The target of 35 ms over the floor is missed there**, and on `far` when clocks differ.

| `go test ./internal/lab/sim -v -run …` | bound | read | write |
|---|---|---|---|
| `AnySkew -trials 48`: one key, 500 writes a second, `kestrel`; every way of putting five clocks at the bound's two ends, and 16 drawn | 50 / 1 | 52 / 1.9 | 318 / 293 |
| `TestHotKeys`, `wide`, two trials | 50 / 1 | 47 / 0 | 377 / 377 |
| `TestHotKeys`, `far`, two trials | 50 / 1 | 47 / 0 | 508 / 463 |

`TestHotKeys` also holds other keys' writes to 15 ms over the floor, and lets none of their reads wait.

## Real processes
`perch bench --workload hot` at 50,000 reads a second on `kestrel`, on a quiet 32-core machine, alternately with the first version (9b52fbe), three runs each.

| bound, writes a second | first version: read | write | 12 ms of slack: read | write |
|---|---|---|---|---|
| 1 ms, 625 | 1.53–1.72 | 294–295 | 1.49–1.73 | 301–302 |
| 50 ms, 5,000 | 51.6–51.7 | 309 | 51.6–51.7 | 316 |

The guess that real reports need 12 ms of slack was wrong: it cost writes 7 ms and gained reads nothing. It is 6 ms again.
That, and the pooled evidence below, have been measured on simulated time only. So have the other two pairings of bound and rate.

## Finding them
A key is hot once two of its writes have met reads. At first both had to meet them at one node. Pooling all nodes' evidence starts
a little slower and ends with more margin. These are the shares of reads that took over 6 ms with a bound of 1 ms, from a cold start, in one run each:

| keys, reads and writes a second | | at 1 s | at 2 s | at 3.5 s | at 7.5 s |
|---|---|---|---|---|---|
| 1 million, 50,000, 5,000 | at one node | 2.4% | 1.5% | 0.76% | 0.62% |
| | pooled | 3.0% | 1.5% | 0.69% | 0.44% |
| 200 million, 50,000, 25,000 | at one node | 2.9% | 2.0% | 1.3% | 0.86% |
| | pooled | 3.6% | 1.8% | 1.1% | 0.65% |
| 200 million, 400,000, 25,000 | at one node | 1.7% | 0.85% | 0.61% | |
| | pooled | 1.9% | 0.87% | 0.58% | |

## The gate's slow path
A read of a key with 250 writes in flight scanned their marks three times under a lock. The key now remembers its newest mark in effect, and
`BenchmarkHotKey` fell from 940–1,080 to 200–250 ns for a read that is held and resumed. One real node took 150,000 reads and 1,200 writes a second of
one key, with no refusal or lapsed lease; resuming reads took a sixth of a core on the protocol's loop. That was on a crowded machine, so its latencies say nothing.
A round of the loop resumes 2,048 reads at most, so the crowd that a stall leaves cannot delay leases.

## Reads of several hot keys
They used to look for an instant with no write in flight, give up after three waits, and go through the log: 438 ms for `MGET`s of 4 among 20 keys.
The first idea was to make stop times grow with the slot. That is not enough, since a write may be released long after its stop time. What is needed is an order of
*release*, so stamped writes with the same responders form a chain. Those reads now take 51 ms, and none leaves its node. The argument is in `internal/protocol/gate/many.go`.

| rule broken | `TestSeeds`, of 300 | `TestReadsOfSeveralKeysAcrossChains`, of 18 |
|---|---|---|
| answer after any wait | 2 | 13 |
| chains are not kept in order | 1 | 2 |
| any chain will do | 0 | 4 |
| no wait for the other keys' earlier writes | 0 | 0; only the gate's own tests cover it |
| R9: no wait for the bound | 114 | 12, all that have a bound |

## Wrong clocks
Comparing clocks with peers notices a step only at the next grant, and that was too late: `TestClockFarOutsideTheBound` failed 15 of 64 trials, with wrong answers.
A node now also watches its wall clock against its monotonic one, and trusts it only after a majority of voters have been compared with it. No trial gives a wrong answer.
With real processes started at `--clock-offset 1h` and `-1h`, both were reported, no answer was wrong, and the slowest request took 459 ms.

That caught clocks that are far out. A clock that had *drifted* 18 ms out was not caught, and gave stale reads on real machines: see [full-load.md](runs/full-load.md). A node now also goes
by its estimate of each voter's clock (`strayFrom`). Estimates taken during packet loss made it cry wolf, so it judges only while a link is steady. The price is that a link whose two ways differ
by over a tenth of its round trip can make a good clock seem bad under a tight bound.

Real runs of the later code, alternately with the baseline, are in [baseline.md](runs/baseline.md). With clocks within 1 ms and 5,000 writes a second, 2d58ac0 gave read p99s of 2.81, 2.50 and 2.63 ms (the baseline
4.37, 3.61, 3.33) and writes of 295. On two slower machines nearly every run was void, at up to 11.7 ms.
