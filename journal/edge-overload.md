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

Python and Ruby print whole commands in pieces of 8 KiB. So a large piece counts only on a connection that has greeted as a library does.

## When to refuse, and how much

An overload begins when replies take 2 s, and the queue has grown for 600 ms, to over 2 s of work. What a stall has left does not count. If the connection is left unread, 2 s of that are enough.
From then on it keeps 600 ms of work waiting. A refusal stands for 100 ms, [as in any pipeline](../docs/commands.md), so a shorter queue would leave the node idle. A run of refusals shares one request, and takes no memory for each.

The Go client uses the same gauge. Once it is outrun, or a write has been crowded out for three quarters of its time, it hands on the refusals of nodes that are carrying other writes. A node that carries none may be cut off, and is left as before.
A budget of retries, such as a tenth of the successes, was not built: after a takeover every write needs several.

Writes wait for a silent node as a line's do: 16 ms for each 64 of them, up to 200 ms. Reads are hedged at once.

## What failed

| attempt | what happened |
|---|---|
| Refuse only on arrival | The seconds of work that had reached the line could not be refused. A line whose oldest write is late now gets one second's worth, and the rest is refused at the onset. |
| Always keep a line to that window | By arithmetic, a step in a load that the cluster can carry would be refused. |
| Take 8,192 commands without a pause for a long pipeline | Dropped, since an edge that is briefly starved sees as many. It now counts only if it is most of the queue. |
| Watch callers for a whole second | At 37,000 writes a second the connection was full, and so unread, before that. It never paused again. The time is now 250 ms, and the larger room comes sooner. |
| Begin once replies take 600 ms | A burst of four times the peak for 400 ms lost 198 writes, since a node serves its lines unevenly. With 1.5 s, one run still lost 88. |
| Learn a write's usual time afresh after 4 s without a quick one | A full queue has none either, so the queue grew by 300 ms each time. The rate must now have fallen too. |

## Measured

MEASURED

## What is left

- **The onset takes 2 to 6 s.** Writes of that time take up to 4 s, and a pool sees a few `UNKNOWN`s. The nodes let in several seconds of work before their pace bites.
- A fresh connection that fills its room within 250 ms, at over 90,000 writes a second, passes for a bulk load. So does one that never greets and sends only large batches. Both queue as before.
- A loader that sends single commands and never waits is refused, unless it states a time-out.
- A pool with less than a second of work in flight makes no node refuse. Its queue is in the application.
- Tagged floods at the same node take most of its pace from the lines.
