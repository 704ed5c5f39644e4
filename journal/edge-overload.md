# Overloads at the edge

## The problem

On 30 servers with shares, five edges were offered 275,000 writes a second, on four shared connections each. The nodes carried 160,000. Only 60,000 were answered within 5 s, and the rest timed out with their outcome unknown.

**The 160,000 was not the edges' limit.** Twenty lines led to 16 nodes, each of which took its whole allowance of 10,800. We first blamed the sharing among origins, since idle ones showed 9,400 too. But that is only what a seventeenth would have got.
The pace followed a slow holder, which carried 139,000, where the median one carried 260,000. Two nodes that were slower still fell behind, and the worst reads were in their regions.

An edge's own bounds are these. One connection had 16 MiB pending, at 1.4 KiB a write. That is 11,600 writes, or 39,000 a second. Its node allows 16,384. A tagged write costs the edge about 6 µs.

The collapse had three causes:

1. A shared connection that is left unread looks like a bulk load, so it was [never refused](runs/tracing-late-and-repeated-requests.md#requests-with-no-reply-for-40-to-100-s).
2. The Go client, which carries pools and tagged commands, tried a refused write about 18 times in 2.75 s, and in other regions too.
3. It took a node that was 12 ms late with a `PING` for frozen, and hedged all of its writes. It then looked through them again every 3 ms, which was 37% of a saturated edge's profile.

## Callers or a bulk load

| option | verdict |
|---|---|
| Refuse whatever has waited 2 s | It fails every `redis-cli --pipe` that takes longer. |
| Refuse a queue that grows | A slow program that prints into that pipe makes one too. |
| Stop reading, and see whether the sender slows | The kernel's buffers hide that for many seconds. |
| Go by the library's name | Many give none, and ioredis sends long pipelines too. |
| **Go by how the input came while the edge kept up** | Chosen. Callers send a few whole commands at a time, for longer than a pipeline takes to arrive, and read meanwhile. The doubt goes to the bulk load. |

A program may print into that pipe in just the same way. So a connection must also have greeted as a library does, or use tags.

## When to refuse, and how much

An overload begins when replies take 2 s, and the queue has grown for 600 ms, to over 2 s of work. What a stall has left does not count. If the connection is left unread, 2 s of that are enough.
From then on it keeps 600 ms of work waiting. A refusal stands for 100 ms, [as in any pipeline](../docs/commands.md), so a shorter queue would leave the node idle. A run of refusals shares one request, and takes no memory for each.

The Go client uses the same gauge, with half of its time-out for the 2 s if that is longer. Once it is outrun, or a write has been crowded out for three quarters of its time, it hands on the refusals of nodes that are carrying other writes. A node that carries none may be cut off, and is left as before.
A budget of retries, such as a tenth of the successes, was not built: after a takeover every write needs several.

Writes wait for a silent node as a line's do: 16 ms for each 64 of them, up to 200 ms. Reads are hedged at once.

## What failed

| attempt | what happened |
|---|---|
| Refuse only on arrival | The seconds of work that had reached the line could not be refused. A line whose oldest write is late now gets one second's worth, and the rest is refused at the onset. |
| Always keep a line to that window | By arithmetic, a step in a load that the cluster can carry would be refused. |
| Take 8,192 commands without a pause for a long pipeline | Dropped, since an edge that is briefly starved sees as many. It now counts only if it is most of the queue. |
| Take small packets for callers, even without a greeting | `valkey-cli --pipe` lost 45 to 88% of its writes behind a program that flushes each command. |
| Give the Go client 2 s, whatever its time-out | A tester's load with a time-out of a minute lost 29%. |
| Watch callers for a whole second | At 37,000 writes a second the connection was full, and so unread, before that. It never paused again. The time is now 250 ms, and the larger room comes sooner. |
| Begin once replies take 600 ms | A burst of four times the peak for 400 ms lost 198 writes, since a node serves its lines unevenly. With 1.5 s, one run still lost 88. |
| Learn a write's usual time afresh after 4 s without a quick one | A full queue has none either, so the queue grew by 300 ms each time. The rate must now have fallen too. |

## Measured

**30 servers with shares,** ordered clients, one run each, with the first version. It lacked the rules for hedges and late reads, and began after 1.5 s. The nodes' pace changed between the rows too.

| | offered | answered within 5 s | the rest |
|---|---|---|---|
| before | 275,000 | 60,000 | timed out, most with their outcome unknown |
| after | 275,000 | 167,000 | `TRYAGAIN` |
| after | 825,000 | 185,000, of about 190,000 that the nodes carried | `TRYAGAIN` |

**On simulated time,** with real nodes that carry 2,000 a second and 6,000 offered, ordered clients, transactions, pools, tagged clients and the Go client each keep 90% or more. Writes are as quick as before within 3 s of the load's fall.

**Three nodes on one core** (`lab/cases/edge-overload.sh`, a quiet machine, three runs in turn, seconds 7 to 11). They thrash, and carried up to 60,000 a second in other runs. These are writes a second that were answered within 2 s:

| client | offered | before | after, with the rule for hedges |
|---|---|---|---|
| in-order | 100,000 | 1,731, 0, 0 | 2,675, 29,939, 44,203 |
| in-order | 300,000 | 6, 0, 0 | 927, 4,426, 10,936 |
| tagged | 300,000 | 2,485, 2,340, 7,702 | 2,058, 9,414, 12,062 |
| the Go client | 300,000 | no run ended in 32 s | one did not; 10,577, 13,968, with the generator seconds late |
| a pool, on links of 3 Mbit/s | 9,000 | 0, 0, 0 | 0, 0, 0, with changes of leader |

**That misses the aim of 90%,** and most of those runs still had many time-outs. We did not trace them. The rule for hedges by itself took a tagged client at 60,000 from 15,900 answered to all, in one pair of runs on a machine whose load varied.

## Reads

On the 30 servers, read p99 was seconds in each region that had a slow node. A node without a lease goes on answering a line, so the edge asked about its lease only once a second.
It now asks when a line's oldest read is 25 ms old, and lines do not seek such a node for 10 s. On simulated time, reads then leave within 100 ms. This has not run on those servers.

It can mend only a part. Nodes that held their leases had more of the waiting, for keys that they pass on to another node.

## What is left

- **The onset takes 2 to 6 s, and up to 9 for a pool.** Writes of that time take up to 4 s, and a pool sees a few `UNKNOWN`s. The nodes let in several seconds of work before their pace bites, probably more so since the first retries go to other regions.
  The test first judged from the seventh second, which a pool missed in about one run of four. It now judges from the eleventh.
- A fresh connection that fills its room within 250 ms, at over 90,000 writes a second, passes for a bulk load. So does one that never greets. Both queue as before.
- A loader that sends single commands and never waits is refused, unless it states a time-out.
- A pool with less than a second of work in flight makes no node refuse. Its queue is in the application.
- By reading, tagged floods at the same node take most of its pace from the lines.
