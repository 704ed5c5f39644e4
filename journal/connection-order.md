# Order on a connection

Two faults had one root: the code that orders a connection's commands lay in the server, among goroutines and sockets, and the
simulator never ran it. It is now `internal/protocol/sequence`, which both run.

## Pipelined reads took effect out of order

A writer sets `first`, waits for `OK`, and sets `second`. A reader pipelines `GET second`, `GET first`. With b12bfda, and no fault, 139 of 203
and 114 of 200 such pairs showed the new `second` and then the old `first`. The server read the clock once for a packet. The first read could show a write that
happened after that reading, while the second still ignored a write whose stop time had passed since.

Reading the code showed a relative. The goroutine that sends replies read the clock *before* it collected finished commands. A read behind a forwarded
read could therefore go by a time from before the forwarded answer.

| option | order | `kestrel`, three hot keys, 50 ms clocks, one connection a node: median and p99 |
|---|---|---|
| b12bfda | wrong | not run here |
| Read the clock again whenever the node has revealed a write | right | 632 and 1,650 ms: each read's wait starts when the one before is answered |
| Judge each queued read by the time of its arrival | wrong across chains | not built |
| **Both: the clock again for reads that do not queue, and tickets for those that do (R20)** | right | 38 to 42, and 50 ms |

The figures are from `TestR20WaitsOfOneConnectionOverlap`, on simulated time. On real processes the pairs are now wrong in 0 of 201.

A ticket records a slot, not a time. The gate caches each hot key's newest mark for the present time only, so asking it about the past would have cost a walk over hundreds of marks. A slot also
works for writes without a stop time. And it is what a held read of several keys already kept, so one function now decides both, and `resumeMany` is gone.

We considered answering every queued read as of its own arrival, as Spanner does, by capturing each value at the moment that its last awaited write is carried out. That
needs every write to take effect at its stop time everywhere. Perch does not promise that: a responder may receive a write late, and go on showing the old value after the
stop time, while a write on another chain is acknowledged. So reads across several busy chains can still wait one after another.

The cost on the read path is one load of a shared counter for each untagged read, and another reading of the clock when that has moved.

## go-redis applied a pipeline twice

go-redis sends a whole pipeline again when its first reply is `TRYAGAIN`. b12bfda refused one write and carried out the next: 6 of 1,370 pipelines applied an `INCR` twice
in one freeze. Now 0 of 1,342 do. The hard part is that the protocol does not say where a pipeline ends.

| option | why not |
|---|---|
| Refuse with a code that no client retries | It hides a refusal that is safe to retry, and the code is part of the interface. |
| Refuse until the input is empty | go-redis writes 32 KiB at a time, and the server drains each piece before the next comes. About one gap in 40 falls between two commands, so one pipeline of 10,000 in four would be cut in two. |
| Refuse for some time after the refusal is sent | A client that retries at once is refused again, and a time that each refusal extends never ends. |
| Close the connection | It fails every other caller on a shared connection. |
| **Refuse until the client pauses between commands, and withhold the last reply until then** | Chosen. A client that waits for its replies must pause, so its next pipeline is never mistaken for the old one. A refusal costs 10 to 20 ms. |

It is still a guess when a pipeline stalls for 10 ms exactly between two commands, and docs/commands.md says so. Refusals that are decided in the log, such as a full account of tokens, come after the
later writes are ordered. They therefore use codes that no client retries.

The cost: in an overload, an untagged connection that streams writes loses up to 100 ms of them at each refusal, where it used to lose one.

## Making the seeds find it

Our first guess was that pipelines of random reads, on connections that sleep at random, would be enough. They found the fault in 0 of 1,000 seeds. It needs a narrow write to overtake a stamped
wide one at one node, which takes a majority within a few milliseconds of each other, a far responder, and clocks skewed the right way. The drawn geographies hardly ever had such a majority.

| added | seeds that find it, among those with such a geography and 50 ms clocks |
|---|---|
| a writer that relays from one key to another; a connection that sleeps until the value it is about to read changes | 7 of 200, without faults |
| geographies with a near majority; keys of the relay's own | 10 of 100 without faults, and 1 of 100 with them |
| a calm start before the faults; both near nodes read | 4 of 100 with faults |

`TestSeedsThatOvertake` plays just those seeds of `TestSeeds`, and a mutant holds it to finding the fault. The finer clauses of R20 are too rare for seeds, and have scenarios and unit tests.

One seed then showed two pipelined writes in the wrong order in the log. The fault was in the simulator's stand-in for the loop's inbox: a process that woke from a stall
could run a connection, whose new write then passed an older one that was still waiting. The real inbox is one queue, and now so is that one.
