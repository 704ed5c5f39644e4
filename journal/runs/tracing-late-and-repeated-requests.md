# Tracing requests without a reply, and a repeated write

Three reports on 0.11 had never been traced. Their records are gone, so each trace shows a way to get the symptom, and not that it was the cause.

## A write that go-redis repeated on busy cores

`lab/compat` has a go-redis whose network holds back the end of each pipeline for up to 1.44 s. It repeated a write once, at a load of 240 on 32 cores.

| trouble, in the three tests of clients with defaults | runs | tests with a repeat |
|---|---|---|
| 24 busy loops on the tests' four cores | 12 | 0 |
| The stall lasts 2 s | 3 | 0 |
| The stall lasts 3.2 s | 3 | 0 |
| The stall lasts 5.5 s | 3 | 3, with 29 to 65 writes each |

At 5.5 s the client's own time-out of 5 s ends its write, and it sends the pipeline again. Its `INCR` had run before anything showed a stall, and the copy has the bytes of a new pipeline.
So that client repeats a write if its process stands still for about 3.6 s inside a stall. The guarantees allow that. No shorter trouble caused one.

go-redis 8, which has 3 s, had also written twice. A node used to answer a lone write in doubt after up to 3.2 s, unless it had noticed that it was cut off. [It now answers within 2.75 s](../bugs/node-lets-go-redis-repeat-a-slow-pipeline.md).

**A fingerprint of each pipeline that Perch cuts** was considered again, to refuse its copy. It was not built. In these repeats it is the client that cuts, and a pool that sends the same `INCR` all day would have its innocent twins refused at every node.

## Requests with no reply for 40 to 100 s

On simulated time, one connection of ioredis offered an edge 200 reads of 64 KiB a second, and the node served 100. After a minute of that, the last request waited for 60 s, and none failed.
That held whether they came one by one or in bursts of 100.

The edge gives a long pipeline its time afresh with each reply, and a connection that is a megabyte behind looks like one. So a shared connection in an overload queues, as at Redis, where a pool would get errors after 2.75 s.
Its bytes are those of a bulk load, which must not be refused. This is [the open part of late answers](../bugs/late-answers.md#open).

[Turns that were never given back](../bugs/large-message-jams-an-edges-subscribers.md) could also hold a large reply for ever. That is fixed.
`poll.Standoff` was a suspect, but it can only end a pipeline early, with an error.

## An edge that said it was stopping

An edge also ends one connection by the rule for stops, if no node will settle its write in doubt. That connection's last writes were told that the edge was stopping. The text now names both cases.
