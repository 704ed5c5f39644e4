# Where each node takes the log from

The code is package `replica/feeding` (R12). Times are in ms, on `kestrel`.

## The problems
1. **Horizons need the log at once.** A node that lacks it stops its reads about 127 ms after the slot should have come. It left an upstream only after a silence of 140, and then needed a round trip.
2. **The leader sent nine copies at 30 nodes:** four to voters, and five to the readers beside it. On 30 cloud machines that was 254 MB/s at 100,000 writes a second, and a machine's network ends at 180 to 220.
3. **A voter caught up from the leader,** at full speed.

## Haste
A node deserts an upstream that has been quiet for 15 ms while a voter reports slots that it lacks. Voters send each other their last 20 to 40 ms of slots when the leader falls quiet.

| option | result |
|---|---|
| The prototype: each reader names the nearest voter for 300 ms, and voters send all that another has not reported | Not run again. By arithmetic, one freeze of 20 ms costs a far copy for each reader, mostly from the leader, and one quiet of the leader costs up to 12 times 150 ms of the log. |
| Readers turn to their first neighbour, and only that goes afar | **Kept.** One copy for the region. |
| An upstream speaks only when it knows that it lacks slots | Failed in 2 seeds of 16: a child heard the leader's report before its parent did, and took the parent for frozen. **Now every upstream speaks each 8 ms.** |
| An allowance that simply runs out | Short freezes used it up, and a long one then left a reader without the log for 208. **Now patience grows as it is used,** and the test's limit of 155 holds. |
| The old upstream goes on for a round trip after any turn | A reader got 1.8 copies while voters stuttered. **Now only after a far turn:** 1.0. |
| Preferring the nearest voter for 2 s after any desertion | On `far`, a reader flapped twice a second for good. **Now that ends when the deserted peer is back.** |
| A voter keeps its stand-in only while that is ahead | It turned about 20 times in 90 ms. **Now it keeps it.** |

In the simulator, with three nodes a region and hot keys, a frozen voter's neighbours have slow reads for 22 ms, and the longest takes 10. A leader's torn tail holds reads for up to 74, and a cut link for up to 121.

On real processes, a voter froze for 2 s. The machine was shared, and too busy for more than a rough comparison.

| | with haste | without |
|---|---|---|
| 10 nodes, 15,000 writes a second: reads that noticed in the freeze's first second, two runs | 0.7%, 0.0% | 1.9%, 1.8% |
| the same runs, over all three seconds | 0.2%, 2.6% | 0.7%, 0.6% |
| 15 nodes with their cores full, 25,000 writes, one run | 12.4% | 0.3% |
| the same after 12 s of warming up, two runs | 0.8% (and 5.6% of writes failed), 0.03% | 0.02%, 0.04% |
| the same at 50,000 writes, with shunning (below), three runs | 22.1%, 6.8%, 6.8% | 5.4%, 3.5%, 2.3% |

**So where the cores are full, haste seems to do harm, and that is not explained.** Each reader deserted 8 to 10 times in 12 s there, for upstreams that were only waiting for a core. The allowance starts full, which may explain a part of it. The next thing to try is more patience while most voters report strain.

## The tree
Readers form a tree by their places in the region. The leader feeds one reader of its own region. A node has five children, or two from 8 MiB a second, since each hop is another machine's hiccups. Receipts still go straight to the region's root. The simulator's test also passed once with 24 nodes a region.

| at the leader, 30 nodes, 25,000 writes a second | before | after |
|---|---|---|
| cloud machines, one run each; the later build also sends less parity and has horizons | 76 MB/s, 61,000 packets a second | 35 MB/s, 27,000 |
| processes on 32 full cores, the tree alone, three runs | 62, 49 and 77 MB/s; 21,000, 18,400 and 23,400 | 65, 45 and 34 MB/s; 21,200, 16,200 and 16,700 |

The second row is poor evidence: most of those runs were overloaded, and the later ones had shunning.

**Catching up.** A node that lacks 8 MiB and half a second of the log takes it from a *tutor*: the last reader of its region or, for a voter, the nearest node that does not lead. The leader may first send it a window or two of 16 MiB.
A catch-up at full speed, 120 to 170 MB/s, filled its tutor's network, so it is paced at twice the log's rate, or 64 MiB a second.
Snapshots come from the same choice of peer. Between regions that costs a slow start, since the link has been quiet: 4.6 s against the leader's 1.4, for one snapshot on simulated time.

## What failed: shunning a slow upstream
A voter on a crowded host is never silent, and made the log late in its whole region for 4 to 6% of the time. Commit 34ba70a7 had each reader time the log against the leader's reports, and shun an upstream under which it kept being 30 ms late. A shunned voter was then fed by the reader that had passed it by.

It passed its tests in the simulator, each of which had one sick node. On 30 machines it carried 82% of 100,000 writes a second, against 97% before on quicker processors. The leader's own network was what made the log late, so every reader blamed its upstream and went to the leader, which fed 17 nodes. Readers that were far behind did the same, since it was the only tutor that was current.
The wrong guess was that lateness has a local cause. With one voter starved on one machine, it gained nothing that three runs could show.

It was taken out. From 1 MiB a second, only a region's first reader may go afar, and past a running voter only while the other voters keep up. That depends on little but whether a neighbour is silent. `TestALateLogBringsNoStampedeOnTheLeader` dips the leader's network for a second. [A later rule](late-nodes.md) blames a voter by comparing it with the others.

**Still open.**
- The sender has no bound of its own, since a reader that it refused would have no way to learn so. [Readers spare a leader that is full](larger-slots.md#one-copy-for-each-region), but an earlier release's do not.
