# Facts: the keys that a node does not store

## The problem

A reader with a [share](shares-operations.md) must answer any read, and give any write its [inputs](inputs.md), with the same answers as a whole node. R35 has the rule, and `protocol/facts` its argument.
A model had lost answers without each of its guards, and a prototype had shown that one silent keeper takes all the loaders.

## Decisions

| question | options | chosen, and why |
|---|---|---|
| Who waits for a keeper? | A loader, in a lane for each share; or nobody | Nobody. A fetch is a call on the [link](forwarded-reads.md) with a callback, so lanes only bound how many are open. A large read [waits without a builder](held-keys.md). |
| How long does a change stay pinned? | Until the window's start passes it; while any fetch is open; or for a short trail | A trail of 1 s, or a sixteenth of the table. **The design said the window, which is wrong:** that moves only with spread keys, so writes to common ones would fill the table for ever. Pins for open fetches give a keeper that is 2 ms behind no slack. |
| Which keepers are too far behind? | Those unsure of their lease; or those before the asker's floor | The floor, which each question states. A fact from a keeper that is 300 ms behind is as good as any. |
| What does a large value cost? | All of it, always; or only its head | Its head, from 64 KiB, unless a write needs the rest. At first `EXISTS` of 200 keys of 1 MB fetched 200 MB, and failed. |
| How does an asker wait for Low? | In the gate; or in the fetcher, after each step of the applier | The fetcher. The gate is unchanged. |

## Not waiting for Low

A keeper is often a little ahead of its asker. In one region of three nodes, with 20,000 keys read and 1,000 writes a second, **16 to 20% of facts waited.** The prototype had seen 2%.

| option | verdict |
|---|---|
| The asker takes the fact early if it has no mark on the key | Wrong. The chore that clears closed keys marks nothing. Not built. |
| The keeper backdates a key that is not pinned | Two thirds of old entries only seem pinned, and a whole keeper unpins at once. Not built. |
| **The keeper notes each write's slot in 65,536 places by hash, and answers as of the asker's slot if the key has not changed since** | 0.4% wait. It takes 512 KiB and one store for each write, from the first question on. |

Those that still wait are mostly keys that share a place with a recent write, so they grow with the rate: 7% if the keeper is 5,000 writes ahead, which is 20 ms at the target's load. Each holds up its connection's other reads.
So a place now also has nine bits of its last key's hash, and the distance to the write before. It takes two writes to mislead, and 0.3% do in `TestRecentIsNeverTooEarlyAndSeldomLate`.
On 30 servers at 100,000 writes a second only 0.1% had waited, so this is for heavier loads, and its gain there was not measured.

## Found by the simulator

Readers now get shares at random, and each fact is compared with the node's own prefix of the log. No fact was wrong. But **voters could not restart after a power cut** if a reader with a share had seen more chosen than their checkpoints, and lacked that log, as it does after its snapshot.
They waited for a snapshot which only that reader had, and which no voter can take. Such a reader now counts as one that has stopped.

## Measured

`cold` at fecc67f8, on 32 quiet cores: one region of a voter and four readers with two shares, 256 MiB each, 2 million keys, 30,000 keys read and 1,000 writes a second. Three runs of 10 s.

| client | p99 over `PING`'s, ms | aim |
|---|---|---|
| tagged, which goes to a keeper of its first key | 0.8 to 1.0 | 2 |
| in order, at any node | 2.2 to 2.4 | 3 |

No fetch failed, and up to 1.2% of facts waited. **A larger cluster missed the aim:** nine such nodes, with 4 million keys and 5,000 writes a second, were 14 to 33 ms over `PING` for in-order clients. Whole nodes were 0.5 over. [The cause was the collector](runs/shares-growth.md#latency).

## Large reads

At first a read of a large value was forwarded to a node with all its keys, and half of six clients' `MGET`s of 15 MB were refused. A forwarded reply waits in the memory for slow clients, and is dropped if that is full.
[The read now fetches the values](held-keys.md).
