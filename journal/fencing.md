# Fencing a frozen node

## The problem
A grant must outlast a trip across an ocean. So any node that froze stalled every region's writes for over 700 ms, and with them the reads that
those writes held: up to 405 ms with clocks within 1 ms. No choice of [length](lease-length.md) mends that. But a node's neighbours are a millisecond
away, so they can grant a second, short leg of its lease (R18, R19).

## What it gives
Simulated on `kestrel`. The worst write stall in any other region, in ms, before → after. An ordinary write takes 277.

| frozen | one node a region | two | three | three, at 25,000 writes a second |
|---|---|---|---|---|
| a reader | | 698 → 703 | 703 → **326** | 290 |
| a voter | 715 → 716 | 738 → 745 | 716 → **417** | 410 |
| the leader | 639 → 640 | 646 → 640 | 642 → **529** | 527 |
| a region, cut off | 713 → 692 | 719 → 714 | 719 → 718 | |

Ten trials each, but sixty for a reader or voter that has no two neighbours. The last column has two, which missed the worst-placed reader.
Twenty trials of a pause or a crash give the same. With fencing alone a voter cost 473: the rest is the second feed (R12). With clocks within 1 ms, the slowest read of a busy key in another region fell
from 379 to 45 ms when a reader froze, and from 405 to 120 when a voter did.

    go test ./internal/sim -run TestAFrozenNodeIsFenced -trials 20 -v [-writes 25000]

Real processes were measured only on a machine that others were overloading (load average 80 to 140 on 24 cores), where an ordinary stall was 320 to 800 ms and most runs were void.
Fifteen nodes, 25,000 writes a second, 0.1% loss, pauses of 3 s, three trials a run:

| frozen | stall, ms |
|---|---|
| a reader in `apn`, with fencing turned off | 790, 809, 999 |
| the same with fencing, in two runs | 348, 353, 353; 351, 436, 787 |
| its voter | 589, 714, 1,043 |
| the leader | 613, 663, 709; in a worse spell, 1,242 to 1,436 |

So the limits are not yet shown outside the simulator. Many of those trials had a second stall and refused writes after the node woke, with fencing on or off. We did not find out whether that is only the machine.

## When a holder may serve again
A local grant's floor could count once it is seen *chosen*, as a voter's does. That takes 60 to 150 ms after every lapse, and on busy hosts a 50 ms leg lapses often. We chose
the other safe rule: the floor counts once it is *received* at the guardian's ballot, and the guardian's word obeys R6 in return. A lapse then ends 1 or 2 ms after the node wakes.

Our first grants stated the guardian's present ballot. A takeover just after a lapse then took the lease away again for 123 ms, because *received* falls back. They now state the ballot at which the run
began, and the holder remembers how far it got at the last one. Remembering only that a floor had been reached would be unsafe: a later run can have the same floor, at a ballot that chose other writes.

A new floor used to spend every stamp in flight. So each time that a neighbour's absence changed the terms, a healthy node held reads for 166 ms. But a slot that came while the node had a lease cannot have been released without it, and now keeps its stamp.

## A frozen leader
| | `kestrel` | `wide` | `far` |
|---|---|---|---|
| fencing, with the usual suspicion | 631 | | |
| **voters move on the guardians' word** | **529** | **673** | **864** |
| an understudy as well (7c9c1ae) | 495 | 637 | 915 |

The understudy was a reader beside the leader. It got a copy of every write, and led as soon as the leader was fenced. We had hoped for 400 ms. But its phase 1 needs three of the four voters that are left, which from `use` is 120 ms,
and the backup's needs hardly longer, since the news is on its way meanwhile. On `far` it is worse, because the backup gets its promises in one trip and the understudy in two. It also sends each write
across an ocean once more, and must hand over afterwards. Six trials each. We removed it.

The leader gets 100 ms of patience though it is fenced at 55. A takeover costs writes about 200 ms more than a brief freeze does.

## Busy hosts
Fifteen nodes, frozen for 20 to 120 ms at a time, 15% of the time, for 40 s. One run each. The slowest read leaves out the time for which its own node was frozen.

| | all at once: lapses | reads through the log | slowest read, ms | each by itself: lapses | longest, ms | changes of leader | write p99, ms |
|---|---|---|---|---|---|---|---|
| before fencing | 0 | 0 | 0 | 30 | 12,466 | 1 | 492 |
| local grants of 50 ms | 914 | 3,772 | 193 | 999 | 115 | 16 | 588 |
| guardians stretch them by their own hiccups | 78 | 345 | 192 | 37 | 10,668 | 1 | 483 |
| and reads await a renewal; R10 excuses a freeze from 50 ms on | 63 | 0 | 2 | 20 | 54 | 1 | 507 |

The lapses of ten seconds were probations (R10). One still came in ten minutes (`-run TestBusyHosts -busy 10m`), so a voter now excuses twice its own hiccups in a guarded holder.
The longest lapse in ten minutes is then 26 ms with one host for all, and 58 with each by itself. It is 121, which misses the aim of 100, if two nodes alone are calm.

A freeze of over about 200 ms still outlasts the voters' grants, and the lease is then back one round trip to a majority after the node wakes: up to 175 ms on `kestrel`.
Longer guarded grants would hide that, but a region that is cut off would cost as much more.

## A noisy host
Fencing replaced [sitting out](judging-peers.md#a-noisy-host), with its record of freezes and its comparisons among nodes. Write p99 in ms over five minutes from the first freeze,
with freezes of 20 to 600 ms, 4% of the time (`TestExperimentNoise`):

| | a reader in `apn` | its voter | the leader | three nodes |
|---|---|---|---|---|
| fencing alone | 277 | 386 | 280 | 308 |
| readers leave a feed that stutters | 277 | 299 | 280 | 278 |
| and it gets local grants of half the length | 278 | 278 | 280 | |

The first two rows are one run each, and the last is the worst of two or three. So a little of the old mechanism remains, as `health.Stutter`: two brief freezes within a minute. A leader whose freezes are all too short
for a takeover hands over on the same word, which takes p99 from 337 or more to under 310.

## What we got wrong
- **A node that was cut off counted as fenced, and so earned no probation.** It came back on plain terms, and every write waited up to 1.3 s for it to catch up. A review found that. Voters now refuse it plain grants until it has.
- **Regions of two lost sitting out and gained nothing**: p99 went from 275 to as much as 376 ms. The same review found that. A node that stutters now takes its one neighbour as its guardian.
- **A local debt's allowance was all spent on drift**, though the clock may miss a suspend of 1 ms. It has 2 ms more.
- **Late answers counted as none.** On real processes and a busy machine, a node that woke found all its answers late, and went to plain terms after most freezes. It was then not fenced for a second.
- **A voter that woke was taken back just before its log stopped for 75 ms**, probably on a detour round its silence. Writes waited 60 ms for it a second time. A node that stutters may now lag its guardians by 16 ms, not 41.
- **Former terms were kept for a fixed 250 ms**, which on `far` is less than a new grant takes to count.
- **Guardians judged a holder by what it had *received***, and so fenced healthy nodes at each new ballot.
- **A guardian in a large cluster reported promptly while it stood in.** No test could tell the difference, so that is gone.

## The price
Each node sends 400 small messages a second to its neighbours. If two nodes of three fail at once, the third has no lease for about a third of a second. A node that is starved of its processor still hands its lease back
if its gaps are too short for its neighbours to notice.

## Evidence
`spec/fence.pml` has 17 flaws, and `sim/mutants/fence_test.go` breaks each clause in the code. Five of those mutants must be found by random seeds alone. One of them, a guardian that vouches for slots that it lacks,
was found in only one seed of the first hundred and then in none: writes wait for the guardians as holders too. A fault that fences a whole region while the log misses it now finds it.
35,000 seeds of `TestFenceSeeds` passed as the code grew, 13,000 of them on the final rules. That is short of the 100,000 that we wanted.
