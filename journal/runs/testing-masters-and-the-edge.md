# Testing the naming of masters, and the edge

Someone who wrote neither tried [R22](../naming-masters.md), [the closing of connections](../closing-a-connection.md) and [`perch edge`](../edge.md) on real processes, from cbafb8d to 0443eb4.

The clients were go-redis 8.11 and 9.24, rueidis, ioredis (with and without `failoverDetector`), node-redis, and redis-py 4.3 told to retry. Each kept its default retries and time-outs.
They sent single writes, pipelines, transactions, watched transactions and scripts. Every operation incremented a key of its own, and all keys were read at the end.
That was 300 operations a second or fewer, on three cores of a machine with a load average of 60 to 160. Most cases ran once or twice.

## What broke

*Old* is the same case on 4277865, where it was run.

| case | what happened | since |
|---|---|---|
| A backup is restored under other node names. | The copy's sentinel named the **original** cluster's master. A client of the copy sent 90 of 90 writes there. Old: none. | Mended in 0443eb4. |
| A master is deafened, and gets SIGTERM 0.6 s later. | It closed its port with writes unanswered, and was taken for dead. 17 writes ran twice. | Mended in 7e83fcc. |
| A sentinel is frozen or cut off for 2.8 s in a hand-back. | Its clients heard after the old master had resumed their writes. 7, 6 and 1 ran twice, the last in a hand-back with no operator. | Mended in 7e83fcc. |
| A master is deafened, and a pipeline has a read between two writes. | That read held the replies back for 3.03 s, and go-redis 8 resent. 2 pipelines ran twice. | Mended in 0443eb4. |
| redis-py's recipe, through a stop and a return. | 3 reads and 44 writes failed. Old: none. | The reads are mended in 0443eb4. 46 writes still failed, with a closed connection. |
| A pipeline's end is 2.8 s late in a clean stop. | 8 of 8 ran twice. Old: none. | Open. The limit is 2.1 s, where the design allowed a stall of 3 s. |
| The master pauses for 3 s while it stops. | The pause adds to a write's wait of 2.1 s, which outlasts go-redis 9's time-out. 6 writes ran twice. | Open. |
| A clean stop, with round trips three times as long. | Each caller that sends one command at a time got `UNKNOWN` once. Old: none. | Open. The wait leaves a write only 0.8 s. |
| A healthy master is removed. | No write succeeded for about 4.8 s. Old: 1.2 to 3.2 s. None ran twice. | Open. |
| Edge: the majority returns after 3 s. | go-redis 8 had resent before the edge's 3.5 s were over. 6 writes ran twice. | Mended in 90998e1: the edge answers after 2.75 s. |
| Edge: a blocking `XREAD` moves to another node. | Its time began afresh, so `BLOCK 3000` took 16.5 s. go-redis 9 timed out, and resent the `INCR` of that pipeline. | Mended in e0798cb. |

Each mended case was run again, and held. The shorter time at the edge has a price: if no listed node can write for 2.75 s, writes fail that might have succeeded a moment later.

## What held

- A stop, a return and `perch master home`, on `kestrel` and `far`. Overlapping stops, and a stop of all nodes. Pipelines of 3,000 commands.
- Cuts of 2 to 8 s, one way or both, and lost majorities of 1.6 to 4.5 s. No region was without a master for over 6 s while a majority ran, but for 7.6 s when its master paused while it stopped.
- Pauses of 2.2 to 3 s of a master or the leader. But go-redis 8 resends after 3 s by itself, so a pause of 3 s applied 9 of its writes twice.
- Three random runs of 75 s on six nodes, with stops, cuts, pauses and hand-backs, and without go-redis 8. None of 25,000 operations ran twice, or was lost or stale.
- At the edge, 40 connections appended numbers by pipelines, scripts and transactions through 44 random faults, freezes of the edge among them. Of 33,000 operations none was out of order, repeated, lost or stale, and no refused write had an effect.
- 1,100 random sequences of logins, prefixes, transactions and scripts gave the same replies at an edge as at a node, and no right leaked. The exceptions were `HELLO` inside `MULTI`, the wording of some errors, and two watched transactions that replied null.
- Eight stops of an edge under all clients, and 3,000 damaged inputs.

A clean stop fails one transaction for each caller of go-redis, and one pipeline for each of redis-py, with a closed connection. None of them ran twice.

## The tests that were replaced

| tests | as strict about what a user sees? |
|---|---|
| node-redis's pipeline whose end is lost; the farewell's tests, and stalls of 5 s | **No.** Nothing holds a stall of over 2.1 s now. Up to 2 s they are stricter: any client, and every kind of parting. |
| A shared connection gets no refusal in a handover | **No.** It gets 2.1 s of them. |
| go-redis 9 with no name that is slow to follow | **No.** It had 6.5 s, and has 0.9 s. |
| The stock clients come home | They had come to rest on `perch master home`. That was taken out again in 0443eb4, but rueidis needs its new recipe. |
| A starved node fails no test | No: the excuse is wider. It covers failed reads, and no wrong answer. |
| Holds, long pipelines, plain clients, replies that nobody asked for, queued watches | Yes. A pool that sends one command at a time is held to no refusal, but only with writes of 150 ms. |
| The sentinel's tests of guesses, claims and late news | Yes, going by their names and by the runs above. They were not compared line by line. |
| The edge's bound on unanswered commands | Yes for memory. It now accepts `NOLEASE` for any of those reads. |

Some limits changed without being listed. `TestAHandoverAnswersABlockedReadBehindAWrite` allows 4 s, and allowed 2. The wait for transactions grew from 4.5 to 5.1 s.
The tests' hand-back falls back to a stop if it does not drain, so they would not notice that. The edge's test of how refusals are worded no longer goes through a socket.

## Not tried

High load. TLS and passwords under faults. Lost packets between a client and its node. Later versions of redis-py. The recipes of the other four libraries, which `lab/compat` runs.

Read from the edge's code, and not run: it takes 10 ms of silence for the end of a pipeline when it stops. And a client with a time-out of 3 s may still resend if its connection first has to wait for a node,
or if a node that holds its lease takes 3 s over a pipelined write.
