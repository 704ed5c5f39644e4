# Telling a sick responder from a far one

## The problem
A responder that is alive but slow keeps renewing its lease, and every write waits for it (R10). Barring a healthy one costs a
region its local reads, which is worse. The same rule must bar a node that freezes for 300 ms of each second, is starved, or loses 2% of its packets;
and must spare one behind a cut link, behind a slow leader, or hit by a 50 ms spike.

## What we do
Each voter knows when it received each slot, and so how far behind in *time* a peer's receipt is. It compares that with what the measured
distances explain, and adds up the time for which the peer is late (`health.Standing`).

## What we tried
Simulated on `kestrel`, 20 trials each. A trial fails if write p99 elsewhere, from 3 s on, is over 50 ms above the floor.

| step | frozen 300 ms a second | starved | 2% loss |
|---|---|---|---|
| A sum of lateness; probation of 400 ms, growing fourfold | 20 fail | 10 | 14 |
| Readmit with part of the sum still standing | 0 | 9 | 7 |
| Probation starts at 2 s if the sum was made of several bouts; take the shorter of a link's two measurements; vary the beat | 0 | 0 | 0 |

A single threshold on delay was rejected on paper: a way round a cut link takes longer to find (about 400 ms) than a stutter lasts.

The starved node had been passing for a *distant* one. It measured every round trip as long, and its peers' steady 50 ms beat fell in step with its
100 ms rhythm, so even their quickest sample was slow.

## What real processes added
- Real starvation is not a rhythm. It is a freeze of 50 to 500 ms now and then, and the sum forgot each before the next: up to 497 ms over the floor.
  Time in which a peer is behind *and* has gone quiet now counts fourfold.
- With a lossy **leader**, voters barred `apn`, whose log was late through no fault of its own (234 reads forwarded in six trials). Lateness is now excused
  while the leader's own echoes are late.
- Excused time was counted as punctual, which split one outage into two bouts and so made it "chronic": two voters kept a node barred for 7 s, and
  it lost its lease at the next fault. Excused time now counts for nothing.

Trials back to back showed three grudges, each from judging others while ill or long after:
- A lossy node's sum against the *leader* had no cap, and took minutes to drain. Three such nodes in turn made a majority, and replaced a healthy leader. It is capped.
- A lossy node barred healthy peers for up to 16 s. A node now pardons everyone when it regains its own lease.
- Two voters could keep a recovered node barred after the other two had readmitted it. It then had a lease with no reserve, and was passed over as backup. A probation
  that the others do not share now ends after 2 s.

## Links that are slower one way
On the `thin` geography of the check from outside, one voter barred a healthy new node for good, so `member add` hung (`-seed 123 -faults pause-member,replace`, five times of five).
The log's way from the leader to that node and its receipt's way on were 37 ms longer than their half round trips, and the slack is 35. Until then the other voters' grants had hidden it.

More slack would only move the line, and excuse slow holders everywhere. A single link's two ways cannot be told from the offset of its clocks, but round a circle the clocks cancel, and the surveys
carry those offsets already. So the expected lag now adds their sum, up to 200 ms. The same run passed three times of three, and `TestNobodyIsBarredForLopsidedLinks` failed in every seed before.

It has a price. A link that turns slow in one direction now counts as distance, as one that is slow both ways always did. At 100 ms more, the holder keeps its lease and its local reads, and the simulator's write p99
rose from 273 to as much as 332 ms. At 300 ms more, writes are slow for about 3.3 s, where it was mostly 1.2. A holder whose log is really late is barred as quickly as before.

## What only the node itself can see
With all of that, a starved process still set write p99 up to 357 ms over the floor, in most of 20 trials. We had pictured starvation as long freezes, so
we logged the gaps in its loop: about 25 a second, nearly all of 15 to 50 ms. From outside that is jitter. From inside it is plain, for a healthy node had no gap over 15 ms at all.

So a node that loses an eighth of its time to waking late, for a second, hands back its lease and its turn (`health.Strain`). Worst of 12 trials: 14 ms over the floor.
Two things must not trigger it, since resting would cost local reads and mend nothing: being *busy* (the process then has a processor, and a starved one does not), and a
busy machine that all nodes share (their reports say so).

## A slow disk
Receipt needs no fsync (R6), so a responder whose fsync takes 500 ms delays nobody: write p99 stays at 273 ms. We first left it alone for that reason. But the target is
the floor of the *other* nodes, 192 ms without `apn`. Now a voter whose disk has been slow for 1.5 s rests if, and only if, it is what
writes wait for. That is a real price, its region's local reads, and we would revisit it if such disks turn out to be common.

## A noisy host
At [full load](runs/full-load.md) one machine of fifteen lost 20 to 40% of its time in bursts, and write p99 was 555 ms against 307 without it. Nothing above catches such a node.
Its peers forget lateness at a tenth, excuse 300 ms of it while the log is heavy, and readmit it within 16 s. Its own watch excuses a process that is using a third of a core. And a p99 allows 1% to *all* nodes together.

Being stricter with everyone would cost regions their local reads. But a node with leased neighbours is cheap to do without. So a node keeps a record of its own freezes over
minutes (`health.Record`), and **sits out** if that is bad, far worse than most nodes', and twice that of enough neighbours to be most of the region (`replica/noise.go`).

- **The node judges itself.** A long memory in each grantor was rejected on paper. They see a reader only to within a beat, blame it for its feed, never see the leader behind, and would
  have to agree on which node of a region goes. The node knows to the millisecond, and can hand its lease back at once. It counts the gaps in which it heard nobody, so a frozen network counts too.
- **It must stop feeding as well.** With its readers still behind it, a voter that sat out left p99 at 372 ms. One reader now takes the log from afar, so that region gets it twice meanwhile.
- **It stays out for as long as the trouble had lasted**, so one bad spell of 5 s costs 5 s. Pauses of over 1.5 s do not count, or a drill would set it off.
- **At most 75 s.** With six minutes (177ca0f) the table differs in one cell, 278 for 283: the record is still bad on its return, so the next freeze sends it out again. A mended node should not stay unready that long.
  The rest itself is now 70 s: with 75, the wait for a lease came on top, and the promise was missed by up to a second.
- **A slight relapse earns a short rest**, 350 times its length. Before, any hiccup of a busy machine began the 75 s anew: after two drills of `--fault stutter` a node was out for 97 s, and `perch bench` and `perch verify` wait two minutes.
  Even so, a node that was back went out again for one hiccup of 63 ms, in a trial of another node. A relapse now takes 100 ms, not 30. The table below moved by 1 ms at most where it was run again (a voter, and three nodes); short freezes that take under about 2% of the time now go unmended.
- **The Go client did not notice.** It asked about a lease only when a command was overdue, and a forwarded read is prompt. It now asks now and then, if the node has neighbours.

`TestExperimentNoise`: 15 nodes on `kestrel`, five minutes from the first freeze, one run each. Write p99 in ms at the worst of the other nodes, before → after.

| freezes | a reader | a voter | the leader | three nodes, in three regions |
|---|---|---|---|---|
| 200 to 600 ms, 3% of the time | 393 → 278 | 425 → 278 | 425 → 279 | 533 → **313** |
| 20 to 100 ms, 5% | 277 → 278 | 289 → 278 | 329 → 279 | 323 → 277 |
| 20 to 600 ms, 4% | 383 → 278 | 459 → 278 | 409 → 279 | 521 → 278 |
| 30% for 3 s in every 23 | 323 → 277 | 416 → 278 | 379 → 279 | 495 → 295 |
| 40% for 8 s in every 88 | 278 → 278 | 297 → 278 | 279 → 279 | 377 → 283 |

It takes four freezes of each node to learn, which is what five minutes cannot hide in the 313. Some nodes sit out that were not yet setting the p99. With all fifteen noisy, from the same moment on, none sat out under any of the five.

Real processes, one run each of two minutes: nine nodes in `use`, `usw` and `euw` on five busy cores, with `euw-1` stopped for 20 to 600 ms, 30% of the time for 3 s in every 13.

| | write p99, `use` / `usw` / `euw` | read p99 in `euw` (`PING`'s elsewhere: 6 to 8) | its reads forwarded | its lapsed leases |
|---|---|---|---|---|
| before | 320 / 376 / 486 | 257 | 17.7% | 25 |
| after | 140 / 216 / 199 | 13 | 0.35% | 1 |

Fifteen nodes on those five cores were all late, unevenly, and one sat out for 56 s by bad luck. The rule was then four times what most nodes had lost; it now asks for a bad record on top of that.
Run again since, overloaded for four minutes (`PING` p99 105 ms), none sat out.

The rule first assumed that the voters' beats come evenly spread. In an idle cluster with two of five voters down, the rest fell into step and a healthy reader sat out, in 9 of 16 runs of two minutes.
The lull that is excused now grows as fewer peers are heard. That was not enough: in one seed of 100,000, sparse writes set seven near peers in step, and lulls of 36 ms kept a mended node out for good.
Allowing every gap a whole beat hid real noise from two tests. Below 300 writes a second, a gap of under a beat now counts for nothing.

An outage of the network goes on every node's record, and then excused four times its length for minutes ([finding G](runs/outside-check.md)). So a peer now also counts as steadier if this node has lost twice
as much, and 1.4 s of it since the peer's last freezes. With all fifteen noisy, four runs of each kind, only the rare bursts then sent any out: for 0 to 54 s in all, of 75 minutes.

Not mended: two noisy nodes in a region of three, a noisy node that is alone in its region, and one that falls behind without ever going deaf for 30 ms. At full load the hosts were then quiet, so the rule is not shown there; it acted once, for 21 s.

## A voter behind a full link
Its readers saw that it was late, and each took the log from the leader: five copies, with four readers, on a way that could not carry one. Now a reader does not look beyond its region once the voter and
an earlier reader both do, which makes two. That holds even if that reader is behind it, since streams on one full link overtake each other.
Its test first failed with jitter, which let the test's own model of the queue reorder messages. Taking the jitter away hid that; it is back, and the queue now comes before the link.
The fault was the test's: in the failures that we read (11 trials of 60 failed), one reader still passed by, and was sent the queue again after a gap that TCP would not have made. Against the same limit, 100 trials pass, and 20 of 20 fail without the fix.

## A link that trickles
Reports are small, and have their own connection. So a link could pass them, and never count as dead, while the log or a node's writes hardly moved on it
([finding I](runs/outside-check.md)). The node that suffers now calls that peer silent, and R11 does the rest, both ways (`replica/trickle.go`).

| choice | why |
|---|---|
| The way round a dead link, not a second feed | A feed would mend one direction only, and grantors already allow for a detour. |
| A floor of 512 KiB in 2 s, not a comparison with the log's rate | An overloaded link, or one on which a node catches up, carries far more, and is left alone. So is one that is merely too narrow for a heavy log: that is the price. |
| Another voter must first return 512 KiB in 2 s | We first went by the other voters keeping up. With every link at 64 KiB/s, the node that had sent a burst then blamed its own. |
| Nothing is blamed for 10 s after a new ballot | Each ballot sends a burst again, and the old copies fill a link while bringing nothing. Without this, 8 MiB on links of 2 MiB/s caused a detour. |
| Ballast tests the link, every 10 to 40 s | Rejected on paper: going back after a growing delay needs no new message, but each failed try would stall every write for a second. |
| The detour prefers a third region | If all links between two regions trickle, a neighbour's is no better. |
| And it leaves a peer that goes round the same node | At first it did not. Two voters whose links to the leader trickled chose each other, and the writes of both failed for as long as that lasted. |

Simulated with 3 and 5 voters 100 ms apart, and 1 KiB/s on the log's lane; one seed each. Before, that voter's writes failed for as long as the link was bad.

| trickles | its own writes stall | the others' | write p99 afterwards | a dead link, for comparison |
|---|---|---|---|---|
| from the leader, or both ways | 2.7 s | 1.1 s | 199 to 207 ms | 0.36 s at most |
| to the leader | 3.7 to 4.0 s | 0.2 s | the same | 0.42 s |

The detour puts the log on one of the leader's other links twice, and the backlog that it begins with can set off a takeover. A link slower than 13 kB/s slowly queues
ballast, up to the lane's 64 MiB. Not mended: a detour that trickles too, unless one of its ends has found that out, and a node whose own disk or processor is in trouble at the same time.
A single write that takes over 2 s to arrive looks like a trickle to its receiver: 3 MiB on a link of 1 MiB/s sent that voter round.
Leases take the detour too, so with three voters a pause of the one in between costs the node that goes round its local reads for a moment.

`TestSeeds` ends before any link can be blamed. `TestSeedsWhileLinksTrickle` brings the same faults on longer runs, most of which go round a link.
