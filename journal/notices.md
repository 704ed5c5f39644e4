# Notices: quick regional writes in one order

**The problem.** Since [writes take effect in log order](bugs/log-order-release.md), a write that one region reads waits behind everyone else's. On `regional` its p99 was 221 to 301 ms, and had been 99 to 205.
So the planner left every range wide, and Perch had no answer to coverage creep. Figures are for `kestrel`, in ms, unless they say otherwise.

## Options
| option | result |
|---|---|
| The leader defers wide writes | Regional writes also wait for each other: `sae` needs `apn`'s receipt for `apn`'s own keys. With no wide writes, their p99 was still 270 (simulated). By a timing model, the worst writes of those two regions add up to at least 530. |
| The leader announces keys before it orders them | No cure. The receipts still start from the leader. |
| **The origin announces the keys to every node, and submits the write a little later** | Chosen. The receipts are in when the slot is chosen, so no slot holds up the next. `protocol/announce` has the rules (R30). |

A trial on 4277865 gave regional writes a p99 of 129 to 204, against 213 to 289. But hot keys under 50 ms clocks had a read p99 of 87 against 55, and 23 tests failed.

## Where we left the trial's design
| the trial | now | why |
|---|---|---|
| The origin set the stop time. | The notice has a lower bound. The leader sets the slot's stop time, at or after it. | Stop times stay in log order, and still follow [measured lateness](stop-times-from-releases.md). |
| An early mark stood until its write was chosen, at any ballot. | A notice counts only under its own ballot. Its mark ends when that ballot's slot is *received*. | With good clocks that is before the stop time, so early marks are never in effect, and a read loads one more word. |
| Held reads started afresh when the mark changed hands. | A ticket names the early marks, and follows them into their slots. | Otherwise a read of a hot key waits again for each newer write. |
| A write passed no held one that shared a key or a tie. | It passes none of its own connection. A round forms one batch for each time at which commands are due. | Batches have no ties. To give the follower its predecessor's *class* was the first idea, but a busy connection would never have left it. |
| Always on. | The planner asks for notices while narrow ranges take 50 writes a second, and the gain is 20 ms for each of those and 5 on the mean of all. | Other workloads run as before. The simulator's timing scenarios for hot keys and stop times gave the same digests with and without this change. |

Caches came later than the trial. A notice takes its keys back from them, and one that a sub-lease may outlast is not reported.

## Simulated
Pinned ranges, 400 writes a second, half of them regional, six seeds. Every write is read once in flight and once when it is acknowledged. These are p99 in the worst region, without notices and with them.
The last column has two keys in each range.

| geography, clocks | regional write | global write | read | read of hot keys |
|---|---|---|---|---|
| `kestrel`, 1 | 289, 206 | 290, 271 | 1.5, 1.6 | 1.8, 1.7 |
| `kestrel`, 50 | 305, 245 | 305, 300 | 50.5, 50.5 | 50.7, 50.7 |
| `rough`, 1 | 303, 222 | 304, 284 | 1.7, 1.6 | 1.9, 1.7 |
| `rough`, 50 | 315, 259 | 316, 310 | 50.4, 50.6 | 50.7, 50.9 |
| `wide`, 1 | 380, 279 | 381, 311 | 1.6, 1.5 | 1.8, 1.7 |
| `wide`, 50 | 422, 327 | 423, 360 | 56.6, 50.5 | 89.6, 50.7 |

## On real processes
`perch bench --workload regional --keys 200000 --reads 200000 --writes 25000 --warm-up 14s --duration 12s`, with the `tagged` client and nothing pinned, on an idle 32-core AMD EPYC virtual machine.
These are the medians of three runs, taken in turn with ba7b751. The writes' figures differed by 2 ms at most. The generator was about 2 ms late, so all runs are void for reads. None had a wrong answer.

| write p99, before and after | use | usw | euw | sae | apn |
|---|---|---|---|---|---|
| regional, clocks within 1 | 221, 141 | 257, 176 | 264, 183 | 284, 204 | 299, **219** |
| global | 221, **226** | 258, 240 | 264, 262 | 284, 282 | 300, 282 |
| regional, clocks within 50 | 209, 144 | 274, 210 | 242, 168 | 283, 210 | 301, 237 |
| global | 209, **227** | 274, 256 | 242, **244** | 283, **286** | 302, 284 |

**The aim of 205 is missed at `apn`.** No read may wait, so a stop time cannot come before `sae` sees the slot chosen, 120 ms after it is ordered. `apn` is 75 from the leader, which makes 195.
The other 24 are jitter, rounds and a sync. Before, a release needed no sync of the far nodes, and the same overhead was 20. That is also why `use` loses 4.

With 1 ms clocks, reads equal `PING` before and after. With 50, the worst read p99 is 29 in both. Contended reads fall from 59 to 50, and read-backs rise from 43 to 51.
We take those for the same 8 ms: the old plan let the fastest clock's node release late, which hid that much of the skew from its read-backs.

**Other workloads.** These are read p99 before (49df60f) and after, at 50,000 reads and 2,500 writes a second, with eight cores for each cluster. Each has two runs. A third was void on both sides, since the host was busy.

| | 1 ms, before | after | 50 ms, before | after |
|---|---|---|---|---|
| `steady` | 2.5, 1.6 | 1.6, 1.6 | 6.2, 4.1 | 4.0, 4.0 |
| `hot` | 2.8, 2.0 | 2.2, 2.1 | 50.9, 50.8 | 50.9, 50.9 |
| `steady` on `rough` | 2.9, 1.3 | 2.0, 1.7 | 8.1, 4.3 | 4.8, 3.8 |
| `regional` | 2.5, 1.7 | 2.9, 2.6 | 2.7, 2.9 | 4.2, 2.9 |

Only `regional` has notices. Its `PING` rose alike, and three of its four runs with them were void.

## What went wrong
- **The origin allowed a fixed 6 ms for lateness.** With 50 ms clocks a slot can arrive after its notice's stop time, and reads then wait from that. Hot keys on `rough` had 56.0. The leader now publishes its estimate.
- **The planner dropped every region that did not read.** When the readers of `match:apn:` moved to `use`, they were forwarded for 0.9 s, and read p99.9 rose from 10 to 159.
  With notices, a region whose receipt comes before the slot is chosen costs nothing, so it stays. That covers this move. Readers who move to a *far* region are still forwarded for about a second.
- **The planner counted only gains.** Notices make every write wait until the last region sees it chosen, which slows those that had no other to wait for. At 125 writes a second,
  `TestNarrowWritesAreNearTheirFloor` found writes from `use` 57 ms over their floor. With the skew of clocks and the loss to wide writes counted, the mean gain there is 8 ms, and notices stay off.
- The rules first rested on a ballot ordering each write once. The leader does, but only to save slots. Now a copy that is out of sequence ends the counting of earlier notices.

## Costs
- While notices are on, that benchmark used 19% more processor time, with the generator and the emulated network counted in. Traffic between regions rose from 33 to 50 MB a second, and `PING`'s p99 from about 3.2 to 3.7.
  To send notices less often than once a round should save some of that, for a millisecond or two on global writes. It was not tried.
- With clocks 50 ms apart, the p99 of read-backs is 51, and was 43.
- When the leader crashes, reads of keys with a write in flight wait up to 400 ms, where they waited 180. The slowest write takes 690, and took 620. When another node crashes, the worst cases are as before.
  We see no cheap cure: until the next ballot has chosen a slot, a node cannot tell whether the old leader ordered the write.
- A crashed origin's keys are held until a sweep, for about 270 ms. A sweep makes the writes in flight wait for ordinary receipts.
- A regional write behind a global one on its connection waits for it. A sick responder still stalls everyone.

**Why they stay, though some reads are slower.** We looked again at the read-backs, the leader's crash and `apn`, and mended none.
A read-back waits for the skew between two clocks, which only a later acknowledgement would hide. After the leader's crash the slowest simulated read takes 366 ms against 181, and after its pause 375 against 180 to 286.
Ending early marks once a majority has left the ballot might give 250, by a new rule that right answers would rest on. Against that, only notices keep reads from waiting on [one geography in ten](clock-witnesses.md#where-the-leader-is-a-detour).

**They were to stay only if no read got slower, and that condition is not met.** The [last measurements](runs/release-figures.md) added a case: on `steady` with 50 ms clocks, read p99 is 41 against 4277865's 37.
Writes there are 23 ms quicker, so `noticesSpareReads` has probably turned notices on. That was found too late to test a change. The first thing to try is to keep that function to tight bounds.

## Why not always on
With every range wide, notices take the write p99 from 290 to 271 with 1 ms clocks, but from 296 to 301 with 50 (simulated). Every cluster would pay the costs above, and reads would be slower in a takeover. So they stay off there, unless [reads would wait without them](clock-witnesses.md#where-the-leader-is-a-detour).

They are also off without a bound on clocks, and while a leased node's clock is bad, since a notice would then hold reads for the whole of a write's time.
From 20 members on they are off too. Speakers would have to pass notices on and gather their receipts, and that is not built.

## Evidence
`TestSeedsWithNotices` plays random faults with a notice for every write. 2,000 seeds chose 396,000 announced writes, 12,000 more under a later ballot, and 4,800 sweeps.
`go test ./internal/lab/sim -announce` forces notices on in any test. With it, 1,700 seeds of the other sweeps passed, those of forced recovery among them.
Seeds seldom reach a gap in a run, or a snapshot that hides a sweep, so those have scripts. The rules on stamps, recovered slots and caches have mutants that only unit tests catch. The Spin model does not have R30.

`perch verify --seed 2800075954` ran on two cores, with a build that always sends notices. With five nodes and 600 requests a second, it passed 32 faults.
With ten nodes, five edges and 6,000 requests it gave no wrong answer, but **failed**: after the first faults, one node did not get ready in six minutes.
The ordinary build was starved there too, and refused requests throughout, but got ready after 40 s. [Later runs](runs/testing-core.md#the-node-that-was-not-ready-for-six-minutes) found the same lack of leases with and without notices.
