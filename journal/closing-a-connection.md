# Closing a connection

## The problem

Several clients send a whole pipeline again if its connection ends before the last reply. The Redis protocol does not say where a pipeline ends.
Up to 4277865 a node kept its replies back until a client had been silent for 0.4 s, and then sent three libraries a *farewell*, which they take for an error that they do not retry.
It recognised them by name and by spelling. That [missed other clients](bugs/clean-stop-repeats-pipeline.md), [crashed some](bugs/farewell-crashes-other-clients.md), and [failed plain ones](bugs/handover-fails-plain-clients.md).

One rule must serve every client, apply no write twice, and refuse nothing to a pool that sends one command at a time.

## The rule

A connection is *open* for 3 s after a write has started. A write that arrives meanwhile may be the end of that pipeline, so it must be answered. It waits, unstarted:

- If nothing follows it for 2.1 s, its pipeline is whole. It runs and is answered.
- If more follows after 0.4 s, it is refused, and so are all writes until the connection is no longer open.
- If the connection is to be closed and its client is likely to resend, the write never runs. It is refused: see [why](bugs/stop-repeats-a-stalled-pipeline.md).

The connection ends once the client's machine has acknowledged those replies. Package `drain` has the rule.

Waiting *before* the write runs matters. If the reply were kept back for 2.1 s instead, a client with a time-out of 1 or 2 s would resend a write that had run.
The 2.1 s cannot be 3 s, since the write must still run and be answered before go-redis 8 times out.

In a move, writes go on running after 2.1 s of silence each, until the successor is about to be named. In a hand-back, connections with no name stay open, and their writes then wait until 0.9 s after every sentinel has told its clients.
The two waits add up, to at most 3.5 s. A write that has waited over 2.5 s starts only after 3.1 s, so that none is in flight as a time-out of 3 s ends.

## Clients that resend

That rule alone covered less than 4277865 had. Three more rules serve the libraries that `resp.Library` knows. None changes what another client is sent.

- **A farewell.** go-redis 9, node-redis 5 and redis-py 6, or later, get one when a node closes a connection that has written. They must have given their name by `CLIENT SETINFO`: guesses were what crashed other clients.
  A move names the successor only once it is acknowledged. So it covers any stall in the network, but not a client that is itself paused until the news is there too.
- **Lingering.** Any other connection that has sent no write since its last that ran stays until 5.2 s after that. The move does not wait. So in a move this is only for clients that are refused anyway.
- **Followers without a name.** Each sentinel lists the libraries that subscribe to it with no `region=`. A hand-back closes the unnamed connections of those libraries, and spares all others. A client that is closed asks a sentinel again, however late it hears.

We rejected 5.2 s for all, which would make a stop cost writers as much as a crash. We also tried to tell a plain go-redis by its `CLIENT MAINT_NOTIFICATIONS`, which it never sends in Sentinel mode. But it stops sending that after the first refusal.
No redis-py 6 was run, and its farewell is that of 4277865.

## Options

Three real nodes, 80 ms apart, on four cores of a busy machine. Nine real clients with their default retries and no names each made 20 writes a second, half of them in pipelines.
One was a go-redis 9 whose pipelines stalled for 0.62 or 1.44 s, as if a packet were lost two or three times. Each rule met three stops and three hand-backs, in one run, with about 12,000 writes.

```sh
go test ./internal/lab/compat -run TestMeasureMoves -moves 3 -v
```

| rule | commit | applied twice | failed in a move: go-redis 8 and 9 | ioredis, node-redis | longest gap between two writes: pools; shared connections |
|---|---|---|---|---|---|
| short lull and farewell | 4277865 | 0 | 0 | 0 | 2.0 s; 2.1 s |
| refuse every write until 3 s after the last that ran | 07953a0 | 0 | 22 to 47 | 60 to 62 | 3.5 s; 4.1 s |
| short lull for all, no farewell | d0b6ab1 | **57** | 0 | 0 | 1.8 s; 2.5 s |
| this rule, with 0.7 s of silence for connections that stay | c8c3192 | **21**, all in hand-backs | 0 | 44 | 2.2 s; 4.5 s |
| **this rule** | 1d4e5f6 | 0 | 0 | 43 to 44 | 2.2 s; 4.5 s |

All the repeated writes were the stalling client's. The short lull of d0b6ab1 has the old times, 0.4 and 1.2 s, but delays the write and not its reply. The first row is only as good as its list of libraries.

Refusing for 3 s is the simplest safe rule. It fails a pool at every stop, which `node.TestAPlainClientIsClosedAtSIGTERMAndGetsNoRefusal` is there to prevent.

The 0.7 s were a wrong guess. We took 2.5 s for the longest that a write may wait, and shared that between a stall and late news. The promise is 4 s, and only the moment of a time-out needs avoiding.

These runs kept a connection open for 2.1 s. It is now 3 s, since a tester's pipeline that stalled for 2.8 s applied twice in 8 stops of 8. Only a write that waits needs the shorter time.
In one more stop and hand-back with 3 s, no write applied twice, ioredis and node-redis failed 62 in each, and the gaps were as above.

**The cost** is [an open bug](bugs/one-rule-for-closing-costs-some-clients.md). A connection that many callers share is never silent, so it gets 3 s of `TRYAGAIN` at each move, where it got none. rueidis failed 51 to 73 writes a move, against none.
redis-py failed 34 at a stop and 3 at a hand-back, against none, because it does not wait for a sentinel's answer, or retry a closed connection. A stop took 4.0 to 4.5 s here, against 9.3 to 9.7 s, since the node no longer lingers for writers.

## What no server can avoid

A client that stalls between two commands has sent the same bytes as one that is idle. A node that stops must leave the idle one at some time. Only a reply that the client did not ask for could warn it, and that crashes other clients.

One more thing goes by the library: go-redis gets [a tab after `TRYAGAIN`](bugs/late-packet-repeats-pipeline.md). A wrong guess changes one space.
Without the tab, `server.TestGoRedisResendsNoPipelineHoweverLateItsPackets` fails, as its mutant shows. A tab for all would break programs that cut an error at its first space.

## One machine

Node and edge shared the lull, but each drove it with rules of its own, and the simulator with a third copy. All three now call `drain.Drain`, which holds the writes, judges them and asserts their order.

| the copies differed in | now |
|---|---|
| How long a stop waits for an `EXEC`: at a node 3 s from the last `WATCH` or `MULTI`, and 6 s at most; at an edge 3 s from the stop's start. | The node's rule. An edge thus waits for a transaction that is opened during its stop, and not for a watch that has long been abandoned. |
| A node refuses a write on arrival once it is refusing. An edge held each until its next look. | The node's rule. |
| An edge looks again after it has refused the last held write. | Both do. We took its absence for a bug of the node, but a test showed none: a node's queue refuses those writes before the drain sees them. |
| Only a node's drain can be called off. Only an edge waits 9.5 s for a client that keeps sending. | Fields of the `View`. |

It made the code no shorter. `server`, `edge` and `sequence` lost 438 lines, and `drain` has 627. What it gains is one copy of each rule, which the simulator runs too.
