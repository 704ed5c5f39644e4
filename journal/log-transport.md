# The log on machines that are short of time

**The log stays on datagrams, and a full link is now followed by a window.** A heavy log over TCP was built too (3ea33007), and did no better on separate machines.

## The problem
On 30 cloud machines, a24aee12 carried 81% of 100,000 writes a second, with its processors half idle. With UDP blocked it carried all.
A host that is short of time has less network for a second. The pacer took that for the link's capacity, paused, and then grew by 20% a second. Admission followed it down.

Four more causes showed on the way. Each made a full link fuller.

| cause | how it showed |
|---|---|
| One overflow counted as an outage, which switches late parity on for five minutes. | After loading, the leader sent each voter 11 MB a second for a log of 5.5, on links that lost nothing. |
| Every block had parity for 0.5% loss. | 78 MB a second from the leader, where TCP took 61. |
| A run of lost packets counts as four at most, and loss that a back-off does not lessen was put down to the link. | Four simulated links that shared a queue of 15 ms drove each other to rates of 200 MB a second, on a link of 13. |
| A queue that dropped bundles passed for a black hole. | The leader's tunnel, which pays for each packet, then got seven times as many. |

## The two designs
**TCP** carries the log's lane from 2 MB a second on, until either way loses a packet. It forces buffers of 32 MiB, which needs root or a sysctl. It is 60 lines, since TCP already stands by.

**The window** (`datagram/window.go`) keeps 30 ms of the sender's need in the queue, as FAST TCP does. While that queue stands, what arrives is the capacity. When it vanishes, the sender goes straight back to what it needed before.
The old back-off remains for links that other flows fill, and for those without a queue.

Five real nodes on `kestrel` took 100,000 writes a second. For 30% of the time each was in a spell of 0.2 to 1.5 s, in which its processors and its network of 130 MB a second ran for 30% of each 12 ms.
These are the percent of writes that failed, for three seeds, with three clusters side by side on 32 otherwise idle cores.

| build | the leader's MB/s | failed |
|---|---|---|
| a24aee12 | 78 | 37, 27, 38 |
| TCP, before horizons | 61 | 1.8, 4.1, 0.5 |
| the window, with horizons | 68 | 4.5, 7.4, 6.2 |
| **and compression** | 46 | 2.9, 1.0, 0 |

In a spell the network carries 39 MB a second, and the applier has less than the third of a core that it needs. So some of that is beyond any transport.
On the faster cores of a busy machine, in single runs of 12 s, the old pacer failed 19% and both designs none. Their write p99 was 1,220 ms over TCP and 1,188 with the window, both before horizons.

On 30 virtual machines, one run each and without horizons or compression, both carried 97% of 100,000 writes a second. Of 275,000, TCP carried 137,000 and datagrams 144,000. There a machine's network ends at about 200 MB a second.

**So TCP is a little better where bytes are short, by its 10% fewer.** We kept datagrams. One lost packet costs TCP a round trip for every write, real long links lose some, and its buffers need tuning unless the node is root. Several connections for a link would avoid that tuning, and were not built.

## What each change gains
The slowest message in simulated dips, in seconds, where the link has twice the log's rate and then two thirds of it (`dips_test.go`). The floor is a third of the dip.

| | queue | before | now |
|---|---|---|---|
| one link, 0.3 s | long | 1.2 | 0.22 |
| one link, 1.5 s | long | 2.1 | 0.64 |
| | 40 ms | 5.0 | 0.92 |
| | 5 ms | 1.2 | 1.1 |
| four links of one host, up to 1.5 s | long | 2.2 | 0.74 |
| | 60 ms | 6.4 | 1.1 |
| | 15 ms | 3.0 | 2.0 |
| a tunnel that stalls for up to 150 ms, p99 | 500 packets | 0.90 | 0.26 |

| change | gain by itself |
|---|---|
| One shard of parity on a link that has proved clean | 78 to 68 MB a second from the leader, at 100,000 writes |
| Late parity lasts 10 s after a lone outage, and follows no overflow. Bundles start at 3 MB a second on a clean link. | Not measured apart. With the rest, and one copy for the leader's region, the leader of 30 machines went from 76 MB and 61,000 packets a second to 35 and 27,000, at 25,000 writes. |
| A batch is compressed with S2 at its origin, and passed on as it came | 68 to 46 MB a second, with random values and session numbers. It takes a node 1.6% of its time at 275,000 writes. |
| A heavy log goes both ways only to a peer that is seen to run | Not measured. A freeze of 50 ms had sent all that was in flight again over TCP. |
| An origin's window reopens once its writes are prompt | Not measured apart. |
| Syncs are 4 ms apart under a heavy log too, and 20 at a reader | Not measured. Nodes had spent 40 to 76% of their time in syncs. |

Compression is agreed for each connection, so it needs no feature level. The log on disk is as it was.

## What failed
- **A window from the delivery rate of the last 90 ms.** Packets of four links come in bunches, so the estimates ran from 3 to 84 MB a second on a link of 10, and 7% of writes failed. The rate over a whole round trip does not.
- **Queued bytes in proportion to a link's own rate.** Nothing then evens out the links' shares, and writes wait for the poorest. They go by the need, which is the same on all of a leader's links. In a queue of 15 ms that is still too weak.
- **Bursts of 4 ms under the window.** A sender that runs for 4 ms in 12 could not fill it, saw no queue, and widened.
- **Taking any empty queue for a wider link.** The gap that a drain leaves comes round again, and a wrong doubling made a queue of 300 ms. The first step now makes 100 at most.
- **Forgetting the capacity after a widening** that the backlog had been too short to try. The next burst overflowed the link.
- **Pacing slots.** Thirty origins make 9,000 slots a second at 25,000 writes. Each would have to hold its batch for 10 ms to change that much, and a write has 25 ms to spare in all. It was not built.

The limits of the tests beside TCP are near what the code does, and small changes moved single cases across them. They are met, but prove less than their limits suggest.

## Promise 5 needs UDP where packets are lost
Over TCP a lost packet costs a round trip, and [a takeover on long links has less than that to spare](bugs/packet-loss-breaks-promise-5.md). So the promise now names UDP as a condition on such links.
`perch init` does not refuse a network without it. Such clusters work, and keep the promise on links that lose nothing. A node warns, and `PerchUDPBlocked` fires.

## What is left
- Where the queue is under about 20 ms, links share a host unevenly, and a dip still costs over a second.
- For about a second in six, a link that has long been full is draining its queue, and does not notice that it has widened.
- A node that is not root gets UDP buffers of `net.core.rmem_max`. The packages set that. **With the 208 KiB that many kernels have, a heavy log is slow.** At 75,000 writes a second on a busy machine, write p99 was 1,085 ms against 387. With freezes of up to 300 ms, 6% of writes failed against none. Those are single runs.
