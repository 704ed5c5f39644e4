# Horizons, and what they may ask of the clocks

A write that is released by horizons (R32) goes on without a holder's receipt, because that holder's wall clock has told it to stop. This page is about keeping that from giving any stale read that leases did not.

## The problem

A prototype of the rule passed 2,000 random seeds. A second reading then found four faults, each with a schedule:

| | schedule | prototype | plain grants |
|---|---|---|---|
| 1 | A reader's clock is 20 ms slow, behind a lopsided link that hides that. It gets no log. | Its `GET` misses an acknowledged `SET`. | Right. |
| 2 | Two voters are dead, and a third's clock keeps stepping by 2 ms. | All reads wait 550 ms, again and again. | No wait. |
| 3 | Three voters step by 2 ms, within the bound. | Their horizons freeze, and all reads wait 520 ms. | No wait. |
| 4 | A holder steps by 2 ms. | Its lease is gone for 140 ms. | No wait. |

## One clock that never steps back

Faults 2 to 4 have one cause: horizons went by the wall clock, and were dropped with the trust in it. They now go by `horizon.Clock`, which is the monotonic clock plus an offset.
The offset follows the trusted time forward at once, and back by one part in 256. Without trust it stays.

- A voter goes on by it for good. Its clock does not matter to safety.
- A holder goes on for 750 ms after a step. A node whose clock has stepped too is distrusted for a second, so it releases nothing by the new time before that.

`TestR32SmallStepsHoldNoRead` has schedules 3 and 4, with no read over 2 ms. In schedule 2 reads of hot keys were slow for 24 ms, against 460 with plain grants, which wait for the dead.

**A wrong guess:** that a slow way back costs nothing. Stamps must go by this clock too (see below). After all clocks were set back by 30 ms, they took effect early, and reads were slow for 2.7 s against 1.2. After a second, it would have been four minutes.
A holder now asks for plain grants while its Clock is over 2 ms ahead. So a fleet that is set back by an hour has no horizons for ten days, or until its nodes restart. To reset the Clock, every peer would have to forget its statements and horizons, and no message's delay is bounded.

## The hidden error

A hidden error can be as large as the holder's one-way trip, and no measurement tells it from a lopsided link. So some wait is needed. The options:

| option | verdict |
|---|---|
| Delay the release. | Reads in every region would wait for it, which is what horizons are there to end. |
| Keep the reply for half the round trip. | It needs a measured round trip, and is wrong if the clock slews during the cut. |
| Count horizons on each voter's own clock, by the exchange of a grant. | No wall clock at all. But it costs two trips, holder to voter to origin, and a fifth of some 500 ms for the rates. Reasoned only. |
| **Keep the reply until the holder's own statement proves it.** | Chosen. Each report states the holder's Clock. The origin counts on from when it heard that, at five sixths. |
| **For a stamped write, let two clocks do.** | Chosen too. |

The proof must cover the stop time as well as the horizon, since a holder may have the slot and have lost its receipt. That is why a timed holder's stamps go by its Clock.
It is a second mark beside *released*, kept in log order, and passed on in reports, since an origin may release on a peer's word.

**Why two clocks do for a stamped write.** R9 already lets one wrong clock make such a write stale, with no fault at all. So a proof without clocks guards there against errors that no build survives.
But to skip it altogether would fail schedule 1 on a hot key, and its mirror with a fast origin. With a neighbour at each end, an exchange bounds the two clocks' difference to under a millisecond.
The reply then goes once both pairs agree, and only a whole region's error can hide. What is left of the wait is the allowance for a holder that slews while it is absent: a tenth of the time since it spoke.

Simulated on `kestrel`, with hot keys and a bound of 1 ms. Each figure is the worst write stall of four trials, in ms. Healthy write p99 is 278 and 283, and no read in another region is slow in the last three rows.

| | one node a region: a voter frozen | three: a reader frozen | three: a voter frozen |
|---|---|---|---|
| plain grants | 719 | 679 | 653 |
| horizons, with no guard | 314 | 284 | 285 |
| with the proof | 478 | 474 | 479 |
| and two clocks | 448 | 329 | 333 |

    go test ./internal/lab/sim -run 'ExperimentBystanders/hot/^[13]$/(voter|reader)-frozen' -experiments [-level0]

So the guard costs 45 to 50 ms with neighbours, and 135 without. That is its floor within a fifth: shift a lone holder's whole timeline by its one-way trip, and no node can tell.

**What stands in the way of less** is that tenth, which grows to 75 ms late in a long freeze. The holder could bear it instead, by serving only while its last comparison with a neighbour is under 150 ms old. That would cap the wait at 15 ms, but a stopped neighbour could then hold its reads.
Or it could count horizons on `CLOCK_MONOTONIC_RAW`, which no daemon slews, at the price of a third clock on every read. Neither was built.

**What it does not guard** is two reads of a write that is not yet acknowledged. They could disagree under a wrong clock before, if the write had a stop time. They now can without one. Only delaying the release would end that.

## Smaller decisions

- **One holding, not two.** The prototype stated a second range of slots for an earlier ballot's leftovers. A voter now keeps stating the older holding until the new ballot has brought as many slots. Safety needs only that it never falls.
- **Closed time needed no field of its own.** A closing is a write whose mark names no key, and horizons belong to voters, not to slots. The one trap is a read that waits for horizons: it takes its ticket, with the list of closings, after that wait and as of its arrival.
- **A kept reply keeps its deadline.** The first version could answer 2 s late, which a random seed found.
- **Changes of members need receipts,** since their release tells a node to stop.

## Tests

Each guard has a mutant. Those that need several faults of clocks at once are held by unit tests, among them a property test of the Clock's promise.

Random reads find few of these guards: a node that is cut off soon has a mark on every key of the run. So `TestSeedsWithHorizons` also checks each release directly (`lookout.go`), writes fresh keys, and hides clock errors behind lopsided links.
Even so, a build without the proof failed only 2 of about 600 seeds. The scenarios are the evidence for that guard.

The first Spin model had three voters, and was past 88 million states when we stopped it. Only the voter in both majorities matters, and with that one alone it has under two million.
