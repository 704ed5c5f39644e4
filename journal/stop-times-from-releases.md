# Stop times from the lateness of releases

A read waits whenever a release comes after its stop time. [The plan](stop-times.md) was tuned on `kestrel`, and had three blind spots:
- It measured lateness only on the leader's own links, and by the round trip. A release waits for a report that goes from one follower to another.
- It took each way for half the round trip.
- It let a write take only 35 ms beyond its floor, and made reads pay the rest.

To see them, `--geography random-N` puts five regions anywhere on Earth. Each cable is 1.15 to 1.65 times the great circle, divides between 42 to 58 and 58 to 42, and has 5 ms of jitter.
Unless it says otherwise, a figure here is simulated, for **one key that is written 500 times a second**. A write to it is always in flight, so any late release holds reads, and no workload does worse.
Figures are p99 in the worst region, in ms.

## The design
Distances predict when the last responder has its reports. The leader remembers how far beyond that prediction it put each release.
In each survey, a responder names the slot whose reports came latest against its release. Margin and overrun add up to the margin that the slot needed.
The estimate is the fourth greatest of a node's last 15, and the greatest over the nodes.

| option | why, or why not |
|---|---|
| The leader's receipts (4277865) | Blind to the second hop. It also moved by 0.2 ms a report, and took 50 times as long to come down. |
| A percentile of jitter for each link, added along the path | Not built. Percentiles of two hops add up to too much, and it misses disks, batching and the log's own queue. |
| Feedback alone: move the stop time by the overrun | Not built. A finding is 400 ms old when it arrives, so this oscillates or is slow. It also cannot say what another leader or roster would cost. |
| **Distances, and the margin that was needed** | Chosen. The sum does not depend on the margin that was given, so there is no loop to tune. |

**Ways.** A measured offset is the difference of two clocks plus half the difference of the link's two ways. What the clock bound cannot explain is therefore put down to the link.
That serves the plan, the planner and the choice of leader alike.

**The allowance** is 80 ms less the clock bound, and at least 35. With 50 ms clocks reads wait that long anyway, so writes gain nothing by waiting more, and their limits are as before.

## Results
| clocks within 1 ms | read, before | read, now | write, now |
|---|---|---|---|
| `kestrel` | | 2.0 | 290 |
| `rough`, over datagrams | 3 | 2.0 | 306 |
| `wide` | 28 | 2.0 | 380; was 355 |
| `rough`, 2 s after one way grows by 20 ms | 9 to 12 | 2.0 | |
| the same, a link of the leader by 25 each way | 34 to 40 | under 3 | |
| the same, the log queues for 25 ms at the leader | 22 to 25 | 2.0 | |
| the same, the lead is moved to `usw` | 20 to 21 | 2.0 | |

Those 2 ms are the clock bound and the simulated loop's millisecond.

| geography | floor | floor if no read waits | bound | read, before, with a bound of 1 | read, now | write, now |
|---|---|---|---|---|---|---|
| `random-1` | 199 | 225 | 3 | 20 | 3.9 | 245 |
| 2 | 260 | 282 | 5 | 227 | 5.9 | 300 |
| 3 | 273 | 292 | 9 | 192 | 10.0 | 309 |
| 4 | 276 | 351 | 4 | 127 | **21.9** | 352 |
| 5 | 249 | 272 | 8 | 31 | 8.9 | 300 |
| 6 | 268 | 283 | 5 | 27 | 5.9 | 317 |
| 7 | 307 | 339 | 7 | 20 | 7.9 | 359 |
| 8 | 223 | 270 | 6 | 179 | 6.9 | 290 |
| 9 | 268 | 320 | 6 | 218 | 7.0 | 340 |
| 10 | 218 | 231 | 5 | 135 | 5.9 | 251 |

Ten more were all within 1 ms of their bounds. The figures of over 100 are not this change's gain. There [lopsided links passed for bad clocks](bugs/lopsided-links-pass-for-bad-clocks.md), which [witnesses](clock-witnesses.md) have since mended.
So the runs state the least bound that nodes can check on each geography, while the clocks stay within 1 ms. With those bounds, the old plan gave 19 on the first and 31 on the fifth.

**Why `random-4` cannot be met without [notices](clock-witnesses.md#where-the-leader-is-a-detour).** If no read is to wait, the stop time must come after the last node has heard from all, and the writer that is farthest from the leader must wait for that too.
Under the best leader this takes 351 ms with no jitter at all. The limit is 276 + 80 = 356, and three trips add about 20 ms of jitter and batching.

**One sick node.** These are shares of the reads in the worst other region that took over 2 ms, in 20 s from the fault's onset, over ten trials.

| fault | now |
|---|---|
| syncs take 30 or 200 ms | at most 0.5% |
| 5% loss on all its links | 0.1 to 1.0%, and 3.0% once, when parity did not cover a loss |
| a broken link | 1.3 to 6.2% |

A cut holds reads for up to 1.2 s, until a detour is found and measured. The test leaves out the first 2 s. By that measure the old plan had 91 to 99% in three trials of five.

## What went wrong
- **A new leader's first estimate was −59 ms.** Near responders, which need least, were the first to have four findings. A node with fewer now counts as 6 ms, and the estimate is never negative.
- **With time daemons, ways came out 50 ms wrong.** Offsets are of wall clocks, and a daemon promises nothing of those. There only circles of three links are used, in which clocks cancel out.
- **We had a new leader inherit the last stop time,** since its writes wait behind its predecessor's. It gained nothing, and is out again. It starts only once it has the last slot, so its writes are later anyway.
