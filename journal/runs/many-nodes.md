# Many nodes

Readers are meant to add read capacity and cost nothing else. Every node reports to every other, though, so something must give.
Until the last section, all figures are from the simulator: five voters on `kestrel`, readers spread evenly, every node a responder for every key, 2,000
writes a second in all, one seed.

    go test ./internal/lab/sim -run ExperimentScale -experiments -v

| nodes | write p99, worst node | stall when the leader's region dies | the leader sends, a second | a reader sends | log between regions | all else between regions | CPU a node |
|---|---|---|---|---|---|---|---|
| 5 | 273 ms | 632 ms | 6,000 messages, 0.9 MB | | 0.69 MB/s | 1.2 MB/s (2.1) | 3% (6) |
| 15 | 278 ms | 629 ms | 8,600, 1.3 MB (1.9) | 2,700, 0.26 MB | 0.68 | 3.4 (6.1) | 4% (5) |
| 30 | 284 ms | 639 ms | 12,700, 2.0 MB (3.2) | 2,800, 0.27 MB | 0.69 | 6.9 (12.3) | 5% (7) |
| 100 | 313 ms | 686 ms | 29,000, 4.9 MB (9.3) | 3,100, 0.32 MB | 0.68 | 27 (45) | 9 to 11% (14) |
| 300 | 323 ms | 663 ms | 81,000, 15 MB | 7,600, 0.83 MB | 0.68 | 206 | 21% |

In brackets: before the changes below; 300 nodes were not measured then. Every read was local. Bytes are those of the encoding, without
frames or TCP. CPU is the share of one core on a busy machine, averaged over nodes; it includes the simulator's work (about a quarter at 100 and
300 nodes) and excludes encoding and system calls. Differences of a point or two are noise. The run of 300 ends without the final audit.

## Where the limit lies

Up to 125 nodes, a node sends about 2,500 reports a second however many peers it has, so each peer gets fewer. That is why writes slow down: by
4% at 30 nodes and 15% at 100, which passes a budget of 300 ms at about 70, by interpolation. From 125 on, each peer gets one a beat, latency stays, and traffic
grows with the square: 206 MB/s between regions at 300 nodes, 300 times the log at this load. **So reports from everyone to everyone are the limit,
from about 70 nodes.** The next is a voter that feeds all of its region's readers itself: a message to each at every flush, which is most of its 81,000 at 300.

That is why reports are now [gathered by region](../gathering.md) from 20 nodes on. The table above is from before.

The leader also goes on addressing the log to a voter that has stopped, up to 16 MiB, while that region's readers fetch a copy of their own. The meter leaves out
what is addressed to a crashed node, since there is no connection to carry it. To a paused one, the log crosses twice for a while.

## What was needlessly costly

- **Whom a voter owes** was in each of its reports, 17 bytes a holder, and made over 40% of the bytes between regions. A connection now
  spells it out only when it changes (`codec.Stream`). Versions of the list in the protocol would have needed acknowledgements, and made
  R5 harder to see; a connection loses nothing, so the replica need not know.
- **Counting votes** looked up every peer in the view at each flush: 26% of the profile at 100 nodes, and 9% once it walked only the voters.
- **Looking for a way round** to each silent node tried every peer, with a linear search for each: 14% at 100 nodes after a region died. It now
  tries twelve, voters first. Peers are also judged less often when their reports are rare. A first try at that left 15 of 100 nodes without leases:
  the test for deafness assumed a look every 10 ms.
- **`release.Evidence.Cleared`** now stops at the first holder that rules out progress. That helped less than expected: it is still 27% of the
  profile at 100 nodes and 34% at 300, or 7% of a core. Caching there would blur the one rule that must be easy to read.

## Readers in a stall

With two readers in each region, the region of a stopped voter still has clients, and they are the worst placed. Two limits were missed at first.

**The leader stops, on `far`: resume took 1,047 ms at its readers**, against 890 elsewhere. They heard of the new ballot from a voter an ocean away, and
only then sent their writes and asked for the log. But they get the same suspicions as the voters, at the same time. So a reader now addresses the
backup that the voters are about to choose, without moving any ballot, and picks its feed by the whole way from there and not by nearness. The first
alone left 1,042 ms in 10 trials of 12; both give 906. Letting readers move the ballot was not tried: each would be one more node that can disagree.

**The voter in `apn` stops, on `kestrel`: its readers stalled 750 ms, and 768 in one trial of 20.** Their writes wait for `euw`'s debt to end and for the word to come
back. Reporting events four times sooner than progress was not enough. A voter with a leased reader beside it now keeps a thinner reserve, which takes off 30 ms. The worst
phase still came to just over 750 ms, as the grant of the nearest majority was a floor for all. Without that floor it is 739. The price is a likelier lapse at that voter while a near voter is down, and its reads then go next door.

Worst of 20 trials, at any node that was not stopped; every read stayed local:

    go test ./internal/lab/sim -run 'OfARegion|WholeRegion|ReadersJoin' -trials 20 -v

| stopped | stall on `kestrel` (at most 750 ms) | stall on `wide` (1 s) | resume on `far` (1 s) |
|---|---|---|---|
| the leader | 651 | 829 | 906 |
| another voter | 740 | 877 | 835 |
| a reader | 694 | 823 | 834 |
| the leader's region | 643 | 832 | 905 |
| another region | 715 | 873 | 835 |

While one reader joined, one was removed and one was restarted, the slowest write took 285 ms.

## On 30 virtual machines
Machines of 4 cores in five sites with the `kestrel` delays: six clusters of 5 nodes at once, or two of 15, or one of 30, so each size had the same machines.
First `perch bench --reads 20000 --writes 2000` ran for 20 s, from the voters' machines. Then it ran again while each node was pinned to one core and read flat out by `redis-benchmark -c 20 -P 64` on its own machine.

Commit 4ba4afd and the baseline, in turn, on quiet hosts. No request failed, and no answer was wrong.

| nodes | million reads a second | of linear | write p99 of each cluster, ms | the same, read flat out | from the leader to far voters, MB/s | all between regions, MB/s |
|---|---|---|---|---|---|---|
| 5 | 2.64 | | 274 to 276, and **488** | 275 to 279 | 1.57 | 2.8 |
| 15 | 7.46 | 0.94 | 281, 281 | 283, 292 | 1.43 | 5.3 |
| 30 | 14.70 | 0.93 | **320** / 286 / 287 in three runs | 293 | 1.55 | 4.9 |
| baseline, 5 | 2.44 | | 386 to 517 | 415 to 591 | 1.70 | 3.6 |
| baseline, 15 | 6.69 | 0.91 | 384, 460 | 425, 448 | 1.56 | 7.8 |
| baseline, 30 | 12.65 | 0.86 | 387 | 440 | 1.53 | 14.4 |

From 5 to 30 nodes, write p99 grew by 4 to 5% in three runs of four and by 16% in one; the aim is 10. We did not keep the logs of the two bad runs. The regions' figures in the cluster of five fit a leader in `euw` that handed back to `use` during the run. The baseline's tail is probably
that of [BBR](../tcp.md).

### An earlier sitting
Commit d5f76b6, on busier hosts, in two rounds.

| nodes | million reads a second | of linear | write p99 of each cluster, ms | from the leader to far voters, MB/s | all between regions, MB/s |
|---|---|---|---|---|---|
| 5 | 1.68 / 1.80 | | 274 to 298, and **332** / 274 to 288, and **441** | 1.55 | 2.7 / 2.8 |
| 15 | 4.62 / 4.69 | 0.92 / 0.87 | **307, 350** / 295, **323** | 1.39 | 5.1 / 5.2 |
| 30 | 8.87 / 8.83 | 0.88 / 0.82 | **331 / 329** | 1.32 | 9.0 / 9.0 |

Write p99 grew by 18% over the typical cluster of five. The one cluster of five that drew a slow machine was as bad, and on quiet hosts a version without gathering had 289 to 298 at 30 nodes, so that was mostly the machines.
We also reported that over 1% of writes failed with every core saturated. That was very likely our script, which killed the readers a moment before the load ended: it did so again in the later sitting, until we mended it.
