# Details of clocks

The rare cases, thresholds and reasons behind [the manual's page](../../docs/design.md#stop-times). They do not cover every feature. Where the two differ, the manual is right.

## Which writes get stop times
All writes to a [range](roster.md) do, from about 200 ms after any of them first meets a read, and while caches hold its keys. These ranges get none, and their writes pay only for those ahead of them in the log:
- one in which no write has met a read for 30 s, as during a bulk load;
- one that is hardly read. On `kestrel` that means less than about one read in ten writes, and less still on a cluster that is busy with other reads;
- one whose reads would wait no less, because the bound is longer than the wait without it.

A leader that has just taken over sets none for half a second, so that writes resume sooner.

## What they cost
A write cannot be answered before its stop time. The leader sets it late enough for the farthest responder to have heard from all the others. Responders report how late that really is, so stop times follow a new route or leader in about 2 s.
They may add an *allowance* to the slowest write: 80 ms less the clock bound, and at least 35. Beyond that, reads at the farthest responder wait for the difference.

| simulated, with clocks within 1 ms | the slowest write, without and with | the longest wait of a read, without and with |
|---|---|---|
| `kestrel` | 275 and 290 ms | 150 and 2 ms |
| `wide` | 330 and 380 ms | 200 and 2 ms |

Clocks that really are far apart cost more. If over 1% of reads wait for a range's writes, those bear two fifths of the skew beyond their allowance. The leader also moves to where the skew
costs least. To choose the balance yourself, set `write_budget` in the cluster file: stop times are then as late as reads can use, up to that latency.

Writes take effect in log order, so a stop time also delays the writes just behind it, in any range. In turn, a write that follows one with more responders gets a later
stop time, so that reads do not wait for that other write.

`perch roster show` says for each range whether it has stop times, what they cost, and how long a read may wait. `perch_writes_stamped` in the leader's `INFO`, and its metric
`perch_stamped_writes_total`, count the writes that got one.

## Changing the bound
Set, raise, lower or remove `max_clock_offset` by restarting one node at a time. Each stamp carries the bound that it was made for, so files may differ.
Meanwhile the promise is that two nodes' clocks are within the larger of their two bounds, and a node without the setting promises nothing.
So mend the clocks *before* you lower the bound. A node whose bound is larger than the leader's, or unset, holds reads as if writes had no stop time.

Change between `max_clock_offset` and `clock_source = "daemon"` in the same way. Each stamp says which kind it is, and a node holds reads from receipt for the other kind.
A node with a daemon has no bound until a majority of voters use theirs too, so expect slower reads, and writes, until the restart is over.

## When a clock is wrong
With neither `max_clock_offset` nor `clock_source`, no wall clock affects whether a read is current.

With `max_clock_offset`, a node measures its clock against each voter's, about twenty times a second. Two clocks *seem close* if the quickest of the last ten exchanges puts them within the bound
and a **margin**: 2 ms plus a twentieth of the round trip. They also seem close if [the route by a third voter](../clock-witnesses.md) puts them within that, and the direct one within another twentieth, unless one of the two has been seen to move.

- **A node distrusts its clock when it starts, and at once when the clock steps** by more than 1 ms, forward or back. Small steps add up: whatever moves the
  wall clock more than 500 ppm against the monotonic one counts. A step during a pause is seen on waking. Writes that were already received take effect by the monotonic clock, so a step back cannot hide them.
- **It trusts the clock again** no sooner than a second later, and only when new exchanges show it close to a majority of voters (itself included, if it votes),
  and to every other voter that it hears and that relies on its own clock.
- **A clock that drifts** loses that trust when an exchange proves it too far from a voter's, or a steady link shows so. Each of the two gives way, unless it hears a majority of all voters whose clocks are nearer to its own. A reader also
  gives way to any voter that still relies on its clock. If neither gives way after a second of such proofs, both do.
- **A proof stands.** An exchange is a proof if it puts the clocks too far apart however lopsided their link was. A node that has given way does not trust its clock again while one stands.
  A proof ends when an exchange over a short link acquits the clocks, or this clock steps back by about that much. Unless a majority was against this clock, it also ends when the other node concedes, or its clock visibly steps.
  **Restart a node that still blames its clock after you have mended the clocks,** as one that was slewed back does.
- **Each voter compares the readers with each other**, by what each reader has measured. If two are further apart than the bound and both margins, any of them that is over half the bound from that voter gives way.

While a node distrusts its clock, its reads wait as if the bound were not set, and its stamped writes
take up to a round trip more; if it leads, all nodes' reads wait that long until it has handed over. No key is blocked for over a second. If there is evidence against the clock, its log and `perch status` say "clock is outside max_clock_offset", `INFO` has `perch_clock:bad`, and the metric `perch_bad_clock` is 1.

## When a time daemon fails
With `clock_source = "daemon"`, a node asks chronyd twenty times a second ([how to set it up](operations.md#clocks)). Its error is the sum of:
- chronyd's root dispersion and half its root delay, and the rounding of its correction, which is 0.4 ms for each hour that the clock is out;
- 15 ppm of the time since chronyd last heard from its sources, and 500 ppm of the age of its answer;
- how far chronyd's time has moved against the monotonic clock in the last second, since it may be slewing the clock.

chronyd may also begin a slew without warning, which by default changes the clock's rate by up to a twelfth. Reads and releases always allow for that, from chronyd's
last answer on. It makes a read wait up to 10 ms longer than the error explains, and a write up to 5 ms.

The node has **no bound** in these cases. `perch status`, its log and `perch_clock_fault` in `INFO` say which.

| | until |
|---|---|
| chronyd has not answered for 500 ms | it answers |
| chronyd is not synchronised, goes by its `local` clock, or has missed eight updates, or eight polls if those are further apart, and 5 s more | it hears from a source |
| a leap second is due that day | it is over |
| the error is over 500 ms | it is smaller |
| the wall clock stepped by over 1 ms | chronyd has made five more updates, since it may not know of the step |
| the node's time differs from the voters' by more than both errors and the margin | they agree |

After each, it waits a second and compares clocks afresh, as above. A voter without a daemon takes no part in that, so no node can gain a bound unless a majority of voters have a daemon that works.

**A poor clock, or none, slows only that node's clients.** Their reads wait from earlier, and their writes end when a peer says that the stop time has passed, one message's delay later than with a good clock.
A leader with no bound, or with an error over twice the voters' median plus 5 ms, hands over within a few seconds, or ten if it has just been handed its turn. Until then all reads may wait longer.

## What cannot be noticed
The checks are a defence, and the bound remains your promise. A read can be stale only if two nodes' clocks break it while both are trusted. So each must have seemed close
to a majority of voters since it last stepped. That leaves these cases:

- **An excess within the margin**, which is 15 ms across a round trip of 260. Between two readers it is the sum of their margins to a voter.
  A node that seems out against most voters [allows for that itself](../bugs/named-clock-gives-stale-reads.md). Otherwise [replies wait for it](../bugs/unseen-bad-clock-gives-stale-reads.md), so it hides only writes that are not yet acknowledged. That fails if the origin has no bound itself, or if the wrong daemon is another reader's.
- **Lopsided links.** A measurement is wrong by half the difference between a link's two ways. That can hide a bad clock, on the direct link or on those of a third voter, so an excess of under half a round trip may go unseen. It can also [make a good one seem bad](../bugs/lopsided-links-pass-for-bad-clocks.md). A clock that has once been proved wrong is not cleared by a change of route.
- **Two nodes that do not measure each other**, while each is close to a majority. That takes a voter, and another node that is cut off from it. Their clocks can then be
  about two bounds and two margins apart.
- **Drift, until it is measured.** That takes about half a second on a steady link. On a link with much jitter it takes until the excess passes half the round trip.

With a daemon, the same cases apply to a chronyd whose time is further out than it says, and the bound is the sum of the two nodes' errors. So does a step of under 1 ms
by something other than chronyd, until chronyd has measured it.

Such a clock can make a read miss a write that was acknowledged just before, by as much as the bound is exceeded, and never by more than 500 ms.
Within that time, a read of several keys or a pipeline of reads may show one write and miss an earlier one. No write is lost or reordered. If you cannot keep the promise, leave it out.

| the write | a read may miss it after another read has shown it | a read may miss it after it was acknowledged |
|---|---|---|
| has a [stop time](../../docs/design.md#stop-times), and the node has reported it | if one clock is wrong | if one clock is wrong |
| has a stop time, and [horizons](../../docs/design.md#horizons) release it without that node | if one clock is wrong | only if two are wrong together, as a whole region's can be |
| has none, and horizons release it without that node | if one clock is wrong | never |
| has none otherwise | never | never |

So no clock error hides an acknowledged write under horizons that would not also do so without them. The reply pays for that, and only while a node is stopped or late:

| the stopped node and the write's origin | the reply waits, after the release | with round trips of up to 260 ms |
|---|---|---|
| each have a neighbour in their region, and the write has a stop time | about 5 ms, plus a tenth of the time from that node's last report to the release | up to 50 ms |
| otherwise | up to the one-way trip between the two, plus a fifth of that time | up to 195 ms |

It never waits beyond the end of that node's grants, which is what every write waits for without horizons.
