# Notifications

## The problem

Nobody could kick a banned player at once, and rueidis and valkey-go did not connect with default settings. The only feed was the log, and 2,000 readers
of that took other clients' read p99 from 2 ms to over 370. Perch needed `PUBLISH`, keyspace events and `CLIENT TRACKING`, directly and by way of an edge (R28).

Every figure here is from three cores of a machine with a load average of 40 to 125.

## Where a message leaves

| option | verdict |
|---|---|
| Nodes send messages to each other beside the log, as Redis Cluster does | Quicker by a round trip, but a subscriber could hear of a ban and then read that there is none. Not built. |
| Subscribers follow the saved stream | It could resume from far back. But it waits for the disk, and the stream lacks keyspace events. Not built. |
| **A command's messages go into a queue in memory when it settles** | Chosen. All earlier writes are released by then. The loop copies bytes, and wakes one goroutine for each run of them. |

While nothing listens, a write pays a few atomic loads, and a read one test of a flag. Five runs each could not tell that from noise: a packet of 16 reads took
2,427 to 3,217 ns before and 2,532 to 3,790 after, and a write 656 to 1,462 before and 710 to 1,324 after.

The setting for keyspace events is a write in the log, and events cost no allowance, so the setting changes no result. Its first form was wrong while commands
on different keys ran in any order: two nodes had different events at one position. `TestOneLogHasOneResult` found that once it compared notices. Strict log order ended it.

## What PUBLISH and PUBSUB count

A reply may be stored, by a token or a script, so no node may count its own subscribers as the command runs. The origin writes its count into the entry instead.
A repeat under `ONCE` then gets the first reply. In a script the reply is 0. **So `PUBLISH` counts one node's subscribers, and 0 does not mean that nobody heard.**

A wrong guess was that `PUBSUB` could be one node's too, as in Redis Cluster. socket.io asks `NUMSUB` how many servers to wait for, and adds up nodes only if it knows of
them. `fetchSockets` found 1 player of 3, with no error.

| option | verdict |
|---|---|
| Every node keeps all nodes' counts | It would serve `PUBLISH` too. But each subscription would cost a write, and every node would hold every player's channel. Not built. |
| **The question and each node's answer go through the log** | Chosen. It takes two writes' time and an entry for each node, and nothing until it is asked. A member that is down adds 1.5 s. |

## Fan-out

A ban for 5,000 subscribers of one node, once a second, beside 500 reads a second (`BenchmarkBan`). In ms:

| | first to last subscriber: median | worst | read p99 | in quiet seconds |
|---|---|---|---|---|
| Valkey 9 | 66 | 81 | 63 | 4.7 |
| a goroutine for each subscriber, all woken together | 35 | 51 | 23 | 3.6 |
| one chain, in which each delivery starts the next | 91 | 96 | 4.0 | 4.6 |
| **a chain for every two cores: two** | **37, 42** | **49, 56** | **4.7, 3.0** | 2.3, 3.4 |
| a chain for each core: three | 38 | 57 | 25 | 5.4 |

The limit is one `send` for each subscriber, about 13 µs here to judge by Valkey, so 33 ms on two cores. We had guessed that idle cores would join a single chain by stealing. They do not.
A fixed pool of senders was not built, since a few clients that do not read would stop it.

On `kestrel`, with all five nodes on the same three cores and only 1,000 subscribers each, a region took 16 ms at the median and 24 at worst. Read p99 was 3.7 ms, against 1.9 in quiet seconds.
The last message came 61 ms after the ban's reply, presumably because far regions learn of a release later than its origin. **5,000 in each of five regions at once is not shown.**

The first bound on queues closed whoever was furthest behind as soon as memory was full. By arithmetic, 90 messages for 5,000 subscribers fill it, before any can be sent.
Now the hub waits up to 250 ms first. The price is that clients which never read can delay others' messages by that much, each time that they fill 42 MB.

## Tracking

A key is tracked before its read begins, at the client's own node, wherever the read is then answered. Every node settles every write, so that is enough, with one exception:
the invalidation may pass a held or forwarded read's reply. It is then sent again behind the reply.

Holding invalidations behind earlier replies would be simpler, but a blocking read would hold them for ever. Tracking at the time of the reply needs a history of changed keys.

A client that only tracks is not closed for a snapshot or a cut. All its keys are invalidated, since closing would make stock clients resend writes.

## The edge

Each listening connection has a line of its own to some node, and the edge has its session. Every node keeps the last 21 MB of messages by position, listened to or not.
So an edge that loses its node asks another for what follows the last position that was marked complete. One line for the whole edge would spare nodes the fan-out, and is not built.

With each of two nodes killed, frozen, cut off and stopped in turn, under 1,600 scripts in flight, each of six subscribers got 1,570,000 messages in 73 s, with none lost or repeated.
`TestAnEdgeLosesAndRepeatsNoNotification` is that with 16 in flight.

## Beside Valkey

One node with its disk, pipelined, in µs of CPU for each command. Valkey saves nothing. The edge's column is the edge's own time and the node's. This was with batches, as they first stood.

| | Valkey | Perch | by an edge |
|---|---|---|---|
| `GET` | 0.50 | 0.41 | 1.8 + 0.6 |
| `SET` | 0.72 | 7.5 | 3.3 + 10.1 |
| `PUBLISH` to nobody | 0.57 | 6.1 | 3.4 + 8.9 |
| to one subscriber | 0.84 | 6.6 | 4.8 + 10.9 |
| to one pattern | 0.90 | 7.4 | 4.9 + 9.6 |
| to twenty | 4.5 | 18.9 | 31 + 39 |
| `SPUBLISH` to one | 0.82 | 6.6 | 4.7 + 10.0 |
| `SET` with `BCAST` | 1.6 | 8.6 | 4.2 + 10.9 |
| `SET` with both events | 2.8 | 9.7 | 6.1 + 12.2 |
| `SUBSCRIBE` and `UNSUBSCRIBE` | 1.7 | 3.5 | 67 + 52 |
| `PUBSUB NUMSUB`, one at a time | 9.0 | 135 | 58 + 115 |
| a tracked `GET` | 0.98 | 0.83 | 54 + 41, **now 4.0 + 1.4** |
| rueidis's miss, of five commands | 3.6 | 5.6 | 53 + 43, **now 12.5 + 5.4** |

The worst gap was the edge's tracked reads, each of which waited for its key to be tracked. The edge now looks ahead in its input, and a pipeline shares one round trip:
20,000 a second became 400,000. Subscriptions by way of an edge still take a round trip each.

## What the simulator found

In one seed a read after a message missed the write before it. The faults had put two clocks 1.18 ms apart under a bound of 1 ms, which is the stale read that
`docs/hot-keys.md` admits. A message promises what an acknowledgement does and no more, so the test now judges such a read by the audit's own rule.
