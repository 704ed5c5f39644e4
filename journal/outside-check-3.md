# The check from outside, a third time: lost packets, fencing and the proxy

Since [the second check](outside-check-2.md), Perch has gained a UDP transport with parcels, fencing by neighbours, commands off the loop, forwarded reads from edge to edge,
`perch proxy`, a second feed, a way to outlast slow disks, and a new forced recovery. This page lists what those promise, and every run that held them to it. Its author wrote none of them.

**No run of this release gave a wrong answer or lost a write.** One error that no client should see was found, and mended. One loss of speed (H) is not mended.

## What `blackbox` lacked

| | why |
|---|---|
| `-geography trios` | Only `twenty` had three nodes in a region, and it does not fit 8 cores. |
| `-mix parcels` | One value in 6,000 of `bulky` is large enough for a parcel, so few faults met one. Here it is one in 200. |
| `-proxy` | Only `perch verify` went through a proxy, and it sends no `WATCH`, `SCAN` or resent pipeline there. Now each region's proxy is one more node to every role. |

## The promises

The [first](outside-check.md#the-promises) and [second](outside-check-2.md#the-promises) lists still stand, except that fencing has replaced sitting out. These are new. B is `blackbox`, and V is `perch verify`.

| promise | where | checked by |
|---|---|---|
| 1 to 4 hold while packets are lost, repeated or reordered, links are narrow, and UDP is blocked or drops large packets | guarantees, network | B: four mixes and seven faults. V: eight faults |
| 5 holds on lossy links, and behind a large value on a narrow one | guarantees | B: `lossy`, `bursty`, and `parcels` on `thin` |
| A large write is the same bytes everywhere, whatever becomes of its parcel | network | B compares every byte of each read and each log |
| A frozen node with two neighbours is fenced, serves nothing stale, and is back at once; so it is if its neighbours fail | protocol (R18, R19), operations | B on `trios`: `noise`, `desert`, `part-region` |
| Forwarded reads are linearizable and keep their connection's order | protocol (R20) | B and V: every read at a node without a lease |
| A reader that changes its feed misses nothing | protocol (R12) | B and V: equal logs after each voter's pause |
| Commands that run off the loop give the replies of the log's order | guarantees | B: each reply equals the model's |
| A write whose values grew has no effect | commands | B |
| A slow or failing disk changes no answer | guarantees | V: `slow-sync`, `fail-sync`. B: `fail-disks` |
| `perch recover` loses nothing from good disks, however often it runs | guarantees | B: `recover` |
| Through the proxy a write applies at most once, and order, transactions, `WATCH`, `SCAN`, `XREAD`, `TAGGED` and `ONCE` are a node's | clients | B with `-proxy`. V with `--proxy`, for order and `ONCE` |
| 1 to 5 hold under TLS | security | V with `--tls` |

| not checked by these two | why, or where |
|---|---|
| What a lost packet, a fenced node or the proxy costs in milliseconds; bytes between regions; that nobody waits for a slow disk | They are measurements: see `perch bench`. |
| A recovery that fails, runs twice at once or starts from an old disk | Both tools run it once, on good disks. `TestRecoverySeeds` does the rest, and reviews found two lost writes there that these tools could not have. |
| Promise 5 when the leader and its first backup stop together, or while UDP is blocked | No fault aims at the first, and the second is not promised. |
| A proxy that crashes or gets SIGTERM; its users and its memory; its known gap after `OOM` | No fault strikes a proxy. |
| Sentinel, and the stock clients themselves | See `internal/compat`. |
| Power loss; a real network; the load of [the full-size run](full-load.md) | Each run was on one machine, at a few thousand requests a second. |

## Runs

Each was on a virtual machine of 8 cores, with emulated packets unless it says otherwise, and B with `-real-time`. In the first minutes the hosts took up to 58% of the processors' time.
"Resumed" is the worst time until writes resumed after a leader's pause. The letters are explained below.

| commit | run | faults | reads, writes answered | resumed, ms | result |
|---|---|---|---|---|---|
| fec2951 | B 501, `trios`, `lossy` | 20 | 1,000,132; 128,245 | 577 | **late** (A) |
| fec2951 | B 502, `five`, `parcels` | 21 | 457,837; 89,360 | 549 | passed |
| fec2951 | B 503, `three`, `bursty` | all 58 | 1,650,687; 389,195 | 965 | **failed** (B), **late** (C) |
| fec2951 | B 505, `trios`, `parcels` | all 58 | 2,842,235; 470,104 | 689 | **failed** (B) |
| fec2951 | B 506, `pairs`, `lossy` | all 58 | 2,024,018; 251,933 | 800 | passed |
| fec2951 | V 504, `kestrel`, 15 nodes, `--tls --proxy` | 41 | 114,219; 39,408 | 667 | passed |
| fec2951 | V 507, `kestrel`, `--proxy --lose 1%` | 93 | 450,007; 155,355 | 663 | passed |
| 494034b | B 501 again | 20 | 1,004,617; 128,902 | 505 | passed |
| 494034b | B 513, `thin`, `parcels` | 14 | 232,935; 47,811 | 754 | passed |
| 494034b | B 514, `seven`, `bursty` | 13 | 440,028; 81,796 | 616 | passed |
| 494034b | B 521, `three`, `-proxy`, beside 506 | 12 | 312,181; 51,216 | 727 | **failed** (D) |
| 494034b | B 522, `pairs`, `drizzle`, `-proxy`, beside 506 | 20 | 574,190; 98,028 | 731 | **failed** and **late** (D, E) |
| 494034b | V 512, `wide`, 15 nodes, `--tls --proxy --long-faults 3m` | 31 | 271,002; 94,542 | 1,390 | **failed** (F) |
| e0b1605 with B's mend | B 531, `pairs`, `drizzle`, `overload` twice | 3 | 59,092; 7,808 | | passed |
| the same | the same with `reads`, and proxies in place of packets | 3 | 75,668; 9,013 | | passed |
| b12bfda | the same with `reads`, to compare | 3 | | | **failed**, with the first release's known faults |
| bb07d0a | B 522 again, alone | 20 | 540,668; 98,943 | 731 | passed |
| bb07d0a | B 541, `trios`, `drizzle`, `-proxy` | 14 | 638,652; 112,079 | 560 | passed |
| bb07d0a | V 551, `wide`, 15 nodes, `--tls --proxy`, `leaders-in-turn` | 18 | 82,069; 28,955 | 726 | passed |
| 5ccb08a | B 561, `three`, `lossy`, `-proxy`, a pause of 3 minutes | 1 | 321,878; 53,780 | | passed |
| 5ccb08a | B 562, `five`, `parcels`, five recoveries | 11 | 221,782; 34,297 | | passed |
| 5ccb08a | B 563, `three`, `bursty`, `-proxy`, a cut of 3 minutes | 1 | 484,740; 69,954 | | passed |

The last round came after the fixes, at 87fdc66, with new seeds. Between them its three runs of B have every short fault.

| run | faults | reads, writes answered | resumed, ms | result |
|---|---|---|---|---|
| B 601, `trios`, `parcels` | 22 | 790,365; 139,023 | 566 | passed; fenced in 98 ms at worst |
| B 602, `pairs`, `lossy`, `-proxy` | 22 | 1,022,981; 136,269 | 895 | **late** (G) |
| B 603, `three`, `bursty` | 19 | 777,336; 178,202 | 783 | passed, but see H |
| V 604, `kestrel`, `--tls --proxy --lose 0.1%` | 73 | 338,273; 116,755 | 594 | passed |

One more line of the protocol changed during that round, so three short runs followed at bed58af.

| run | faults | reads, writes answered | resumed, ms | result |
|---|---|---|---|---|
| B 611, `trios`, `parcels` | 6 | 178,736; 29,783 | 617 | passed |
| B 612, `five`, `lossy`, `-proxy` | 6 | 205,274; 30,074 | 605 | passed |
| V 614, `kestrel`, `--tls --proxy` | 15 | 60,772; 21,436 | 565 | passed |

## Each failure

**A. One node was fenced after over 1 s, not 300 ms: a starved machine.** The host was taking 47 to 58% of the processors' time, and the node's neighbours lost their own leases several times a second.
302ba8e has since made a node keep guardians whose answers are only late, which may have been part of it. On a quiet machine, with that change, the same seed gave 83 ms at worst.

**B. A plain `GET` got `ERR the command's values grew`: the system's fault.** That was 15 reads in two runs. A node without a lease sends reads through the log, with an allowance of work that is smaller the more it has in flight.
Another node had meanwhile made the value large. The answer was not wrong, but a client cannot know that its read went through the log, and expects `NOLEASE`, which it now gets (`TestAReadThatOutgrowsItsAllowanceIsRefusedAsAnyRead`).
One transaction that wrote got the error too, as commands.md allows. `blackbox` did not know it, and now demands that such a write is not in the log.

**C. One key ended 1.19 s late, with no fault in force: the system was slow.** Its `SET` was sent 0.35 s after a spell of 10% loss, and itself took 1.9 s. The key was last seen about 0.1 s after that.
So a node that is ready again may need another 2 s to clear its backlog. We did not find out which queue it was in, and left the check as it is.

**D. The new `-proxy` held the proxy to a node's rules: the harness's fault.** Three watches ended in a null after their node had been restarted, as clients.md says they do.
And 167 writes found their connection closed while all nodes were down. A proxy then answers a new connection with `LOADING` and closes it, which clients.md did not say, and now does.
The judge now allows a lost watch or cursor only at a proxy and across a fault, and a closed connection only if a fault had stopped all of that proxy's nodes.

**E. After `overload`, the cluster needed 21 s: a starved machine.** Two clusters shared it, with 30 to 99 threads waiting to run, and even TCP connections between nodes timed out. The proxies closed their connections 18.5 s after
the overload began, as they do when a write stays in doubt. As it ended, three writes took up to 4.8 s, one key ended 2.2 s late, and one cursor was lost. Alone, the same seed needed 0.6 s and passed.
Two other runs that filled their machine needed 10 and 14 s, and broke no promise. In the short runs it took 0.3 to 0.9 s, and once 4.9 s for a snapshot; b12bfda took 0.6 and 2.3.

**F. "Writes resumed after 1.39 s": the judge's fault.** It counted no `ONCE` write, since a repeat proves nothing, and that region happened to send no other kind for 938 ms. Its history has a `ONCE` write that was sent
only once, 5 ms after the pause, and acknowledged at 479 ms. Such a write now counts, and a repeated one still does not. The limit is the same.
The run showed a second fault: under `--tls`, the probe of `leaders-in-turn` did not log in, so each leader stayed paused for 10 s. That made the test easier, and is mended.

**G. 276 writes found their connection to a proxy closed: the harness's fault.** All were on connections from the two moments at which `long-pipelines` had stopped every node, as in D.
But each proxy also knew a node that had been removed earlier, which the judge took for running. With that mended, the same record passes.

**H. A healthy voter held no lease for 42 s, and then for 54: the system's fault, and not mended.** No check fails for this, since a node has 90 s to be ready; two faults of seed 603 were merely slow. The machine was two thirds idle, and both other voters renewed it.
After two brief freezes, `akl-2` had taken its one neighbour as its guardian. It lost its lease both times that `fra` then took the lead. It got it back when the lead moved, and when a minute had passed since its last freeze.
Our explanation fits all of that, but no test has confirmed it. A voter that stutters feeds nobody, so its neighbour takes the log by way of `ams`, in 73 ms, while the voter takes it from `fra` in 150. A guardian refuses a holder that is behind it,
and this one always is. That needs a detour that is quicker than the direct way, and costs only time.

## Two tests that their author changed

**`narrowing` now makes parcels share the narrow link: justified, and as strict.** Before, 3 MiB crossed a link of 700 KiB/s at once, which no network does. `one_huge_write` passes with parcels on and off (12 seeds each),
and still fails in 8 of 8 if a large write loses its extra patience in `watchFlows`. The filter also counts parcels in the log's gauge, which the transport does not; the test passes without that too.

The failure did show something real, which parcels did not cause. If only *one* node's links carry 700 KiB/s, a single entry of 3 MiB makes it go round a link that is above the documented 256 KiB/s, in 12 seeds of 12, with parcels or without.
The log's flow shows no progress until a whole entry has come, and unlike that of writes it has no allowance for one that is large. That costs time only, and is not mended.

**The budgets of bytes in `TestALostPacketCostsMilliseconds`: a looser limit, for a price that was chosen and is stated.** The old test was not wrong: it caught a design that sends more. These are bytes for each of the payload's, on three round trips:

| link | measured, before → after | budget, before → after |
|---|---|---|
| 1% in bursts | 2.53 → 2.73 | 2.7 → 2.8 |
| 50 ms in every 5 s | 2.53 → 2.71 | 2.6 → 2.8 |
| 5% | 2.85 → 3.06 | 3.0 → 3.1 |
| 0.1% | 1.33 → 1.33 | 2.6 → 1.5 |
| 1% | 1.39 → 1.39 | 2.7 → 2.7, and now 1.5 |

The slack is no larger than it was, network.md has the new cost, and links without loss pay nothing. But two things were not as strict as they should be. The row for 1% allowed twice the real figure.
And no test held what the bytes bought: with the three shards taken out, the whole package passed. `TestLateParityRebuildsALostBlockWithoutThreeOfItsOwnShards` now fails without any one of them.
The three budgets that were raised have since been [put back](transport.md), and the margin cut to one shard, which is what that test now checks.
Still loose is p99.9 in bursts, whose limit of 350 ms admits a resending; it was 160 ms on one round trip, and 26 on the other two.

## A mutant that now takes two patches

`R14/entries_of_an_ancestor` removes the `EraWritten` flag. Since f7d842f a node may also keep its data by voiding its unchosen entries, so the mutant removes that too. Its test is unchanged.
This suggests that the flag can go. We have not tried, because entries written by the first release cannot be voided.
