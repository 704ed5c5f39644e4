# The policy of horizons

[Horizons](horizons-and-clocks.md) (R32) are safe with any reach and any choice of grants. This page is about making those choices. Times are in ms.

## The problem

Any holder that froze stalled every write for 650 to 700, and reads of hot keys in other regions waited behind those writes. A new leader, and a node that came back, held reads too.

Unless a table says otherwise, figures are from the simulator on `kestrel`, with clocks within 1 ms and 1,000 writes a second to hot keys. Each node has one in-order connection.
A fault lasts 3 s. *Slow* is how long the worst other node had a read waiting that took over 5. "433 + 386" is during the fault and after it. Each figure is the worst of four trials.

```sh
go test ./internal/lab/sim -run 'ExperimentBystanders/hot/^3$' -experiments [-level0] [-where wide] [-daemons -bound 2ms]
go test ./internal/lab/sim -run 'ExperimentNoisyBystanders/hot/^6$/ordinary' -experiments -lasts 4m [-level0]
```

## Mends that need no horizons

### A node returns

| slow after the return | frozen | killed | stopped | stopped, 3 nodes a region |
|---|---|---|---|---|
| before | 386 | 426 | 299 | 125 |
| plan for it from its first grant; keep the stamps of slots that came under a lease | 110 | 123 | 131 | 0 |
| plan for it once it is current, and has measured its links | 0 | 56 | 129 | |
| **and do not wait for a voter's own measurements** | | **0** | **0** | **0** |

The first grant is too late, since the writes in flight then wait for that node too. The last column is what keeping the stamps gains.

### A new leader

It set no stop times for 500 ms, because [they had broken promise 5](stop-times.md). With the leader frozen, and no horizons:

| its first stop times | slow | resume | 3 nodes a region: slow | resume | `wide`: resume | `far` |
|---|---|---|---|---|---|---|
| none | 668 | 546 | 836 | 557 | 670 | 850 |
| such as cost the slowest writer nothing | 595 | 546 | 540 | 692 | 670 | 850 |
| as usual | 0 | 567 | 270 | 702 | 740 | 850 |
| **as usual, but planned for the voters alone** | 0 | 567 | 270 | **576** | 740 | 850 |

The loss came from planning for readers, whose reports then show roundabout upstreams. The 270 that remain wait for the old leader's plain grants.

## When the horizons fall

The prototype had each voter work out its own reach. Now the leader chooses one time, and its survey tells the voters. So the same code chooses stop times, closings and horizons, and the planner can ask what another leader would cost.

The time is a margin after the last region has heard from one voter more than a majority. On `kestrel` that is 152 plus the margin.

| margin | write p99, 5 nodes | 15 nodes | longest read behind a cut link to the leader |
|---|---|---|---|
| 45 | 282 | 289 | |
| **41** | **278** | **283** | **117** |
| 37 | 274 | | 121 |
| no horizons | 290 | 297 | |

Writes are quicker than without horizons, since stop times no longer wait for the farthest receipt. Only that writer's reply does.
Elsewhere they cost: 380 becomes 396 on `wide`, and 462 becomes 492 on `far`. They stay off where the least margin, 20, does not fit the allowance. `wide` has them with clocks within 1 ms, and not within 10.

What went wrong on the way:

- **Stop times lagged the offer** by up to a survey, so voters lengthened their reach first. That was 68 of slow reads in other regions after a cut link, and is now 0 to 10.
- **A new leader waited for the longest of four old reaches,** where three make a majority. On `wide`, writes resumed after 843, and now after 792.
- **A starved holder put off everyone's stop times.** It reported its own pauses as lateness, though a later stop time is paused just as often. With 15 hosts that each lose a tenth of their time in pieces of 5 to 45, write p99 was 347 to 355.
  Leaving those pauses out gave 328 to 333, and slow reads rose from 0.01% to 0.13%. Without horizons it was 362 to 374, and 0.14%.
- **Counting a leader's whole handicap** against horizons turned them off on `random-8`, after placement had chosen that leader because of them. Only the first 15 count, so writes there take the floor plus 90. On two more of 18 random geographies they take 82 and 83.

Lateness that half of the responders share now comes on top of the allowance, since writes suffer it with or without stop times. Only a unit test shows that.

## Which grants a holder asks for

A timed holder holds all its reads while its log is late. A plain one makes every write wait for it. No rule avoids both, so each holder chooses by its own history.

The first plan was a minute on plain grants, and a limit of 0.1% of the time. A fresh cluster would stall for that minute, and one cut link would use up the limit. A holder is now timed within 2 s of its first lease, and its limit is 0.5%, or half of what a p99 shows.
It leaves plain grants only after the horizons have been ahead for a whole spell, so a fallback cannot repeat while a majority's are missing.

The hard case is a late log. Three rules were tried for it:

| a late log counts | result |
|---|---|
| unless it is over 150 behind | On 30 machines at 100,000 writes a second, with in-order clients, two whole regions went plain for lags of 30 to 100. Every region's read p99 was over 460. |
| only if under five reads a second meet a write | With tagged clients on five emulated noisy hosts, 5 to 9% of reads took 20 longer than `PING`. With plain grants throughout, 0.4% did. Fifty reads a second met a write, but none queued behind them. |
| **only if far more reads wait in the gate at once than meet a write** | The gate sees one read of an in-order connection, and every tagged one. On those machines a node had about 100 wait in all, and on the noisy hosts 4,000 at once. |

With the third rule and a first spell of 2 s, nodes went back and forth, and 6 to 8% of reads still noticed. So the spell is 10 s. It has run once on the noisy hosts, in an overload, where 1.1% noticed. It has not run on separate machines.
A run of 20 s cannot reach plain grants' 0.4%, since each node must first suffer one or two events. Most of those reads are a frozen node's own backlog, which then waits for it to catch up. Nodes could learn from each other. That was not tried.

In the simulator, five hosts that are each frozen for a tenth of the time gave these shares of slow reads, under the first rule:

| | hot keys | even keys |
|---|---|---|
| no horizons | 3.9 to 12.6% | 0 to 2.6% |
| horizons | 1.0 to 3.1% | 0.5 to 1.4% |

On `rough` with even keys no read was slow, no node fell back, and write p99 was 287.

A node with neighbours [now leaves its reads to them](late-nodes.md), and the third rule applies only to one that is alone.

**A poor clock passed for a late log.** One seed in 300 had a holder whose daemon's error was 265 ms, and whose clock was about that far ahead. By it the leader's horizon was behind too, which is the sign of a late log.
So it stayed timed for good, and held every read for 450 ms. A holder whose own error is too large for horizons now draws no such conclusion, and goes plain.

## What faults cost

| | 1 node a region: slow | write stall | 3 nodes: slow | write stall |
|---|---|---|---|---|
| a voter frozen | 433 + 386 → **0** | 704 → 448 | 371 → **5** | 650 → 333 |
| killed | 429 + 426 → **0** | 704 → 448 | 379 + 124 → **9** | 652 → 333 |
| a region cut off | 420 + 418 → **0** | 704 → 447 | 415 + 321 → **0 + 13** | 696 → 335 |
| the leader frozen | 671 → **0** | 621 → 627 | 823 → **0** | 621 → 634 |
| its last slots reach only some voters | 86 to **267**, by the build | 613 | 149 | 620 |
| a link to the leader cut, in that region | 131 | 410 | 129 | 363 |

The stall beyond an ordinary write is the reply's [wait for the absent clock](horizons-and-clocks.md): 170 for a lone node, and 50 with neighbours.

With 30 nodes that each freeze for 50 to 300 once a minute and for 3 s once in ten, in four runs of four minutes:

| | slow reads | write p99 |
|---|---|---|
| no horizons | 2.5 to 4.2% | 524 to 688 |
| horizons | 0.00 to 0.04% | **326 to 384**, against a target of 320 |

A healthy write takes 289 there. Some node is frozen for a tenth of the time, and the wait for its clock adds up to 30. Brief freezes alone gave 318 to 350. Long ones and the leader's add the rest. That wait stands in the way.

## On real processes

```sh
perch bench --client in-order --connections 1 --max-clock-offset 1ms --reads 25000 --writes 25000 --keys 200000 \
  --warm-up 3s --calm 2s --trials 1 --workload hot [--readers 2] --fault pause:apn-1:2s
```

a24aee12 and d838136e ran in turn, three times, on one virtual machine of 32 cores. Three clusters of five nodes ran side by side. No answer was wrong, and no request failed.
The host was noisy: its cores waited for 230 to 610 s in each turn of 105 s. Every run without a fault was void, as were three with one. The old build had the same column added to its generator. Reads are those of other regions.

| a24aee12 → horizons | read p99 over `PING`'s | write stall |
|---|---|---|
| 5 nodes, `hot`, a voter killed | 358-383 → 11-14 | 738-782 → 453-462 |
| a region cut off | 319-332 → 13-25 | 692-701 → 472-486 |
| the leader frozen | 187-195 → 22-58 | 667-700 → 690-702 |
| `steady`, a voter frozen | 303-340 → 6-20 | 717-764 → 451-455 |
| 15 nodes, `hot`, a voter frozen | 328-333 → 7-25 | 683-700 → 339-393 |
| `steady`, the leader frozen | 156-172 → 16-34 | 693-697 → 712-734 |

| with no fault; void | read p99 over `PING`'s | write p99 |
|---|---|---|
| 5 nodes, `hot` | 26-73 → 17-29 | 361-427 → 329-376 |
| 15 nodes, `hot` | 4-16 → 5-**122** | 325-393 → 309-**429** |
| 5 nodes, `steady` on `rough` | 3-4 → 2-11 | 337-366 → 305-351 |

So the target of `PING` + 5 is not shown. On that host, reads were as slow with no fault. The 122 was not traced.

An earlier build, with a margin of 45, ran on a quieter host, with five nodes, `hot` and 100,000 reads a second. In its two quiet turns, a frozen voter gave 384-386 → 4-7, and a frozen leader 199-223 → 4-6.
With no fault, write p99 was 312 → 303-305, against a target of 290. Reads were 3.2-3.7 → 4.9-6.9 over `PING`'s, which was not traced either. Fifteen nodes were too many for one generator at that rate.

## Notices

They were to go wherever horizons spare reads better. With one busy key on 18 random geographies:

| clocks | read p99 with notices | without | with horizons |
|---|---|---|---|
| 1 ms | 1 on all | up to 33, on five | 1, on the 16 that can afford them |
| 50 ms | 50 to 63 | 50 to 108 | off |

So notices spare no reads while horizons are on offer, and still do where those are off. Deleting that would have cost the second row.
