# Putting back the elements of a pop that nobody got

## The problem

A pop in the log cannot be called back. If an outage delayed it until its client had got `UNKNOWN` or hung up, its elements were [lost](bugs/pop-in-doubt-loses-its-element.md).
Each fix for repeated pipelines made that likelier, since it answers pops sooner. To withhold `UNKNOWN` had been tried, and made go-redis repeat writes.

The earlier argument against a push was that nobody can tell an edge that died before it passed a reply on from one that died after. That holds for a third party.
The one who holds the reply knows, for as long as it lives.

## The design

Whoever holds the only copy of a pop's reply either writes it to the client or pushes its elements back. `putback.Claim` has those states.

| who | how it learns a late outcome |
|---|---|
| a node, for a pop without a token | The replica passes on the reply after its time-out. |
| an edge or the Go client, for its own numbers | It gives up the session, so that nodes keep the reply, and sends `FORFEIT` under the pop's number. That fetches the reply, or keeps the pop from ever running. |

The push has a token of its own, so it can be sent until it is answered. The token carries a receipt: a hash of the pop's first element and its token, or a nonce if it has none.
The log keeps a history of recent pops, and runs the push only if it finds that receipt with no deletion behind it.

## Attacks on the design, and what they changed

| attack | answer |
|---|---|
| A client that has hung up may still read, as `nc -N` does. | A hang-up proves nothing. One byte of the reply is written, which holds no element. Only a reset in answer counts as gone. |
| A rule by time instead: withhold the reply if the pop took over a second. | Rejected. It misses a client that leaves during a takeover, and fails a slow half-closed one. |
| A recovery loses the pop, another worker takes the same element, and the push arrives. | A receipt of the element alone would match, and the job would come twice. So the receipt has the token. |
| `DEL` finds no key, since the pop has emptied it. | It changes nothing, so watches miss it. The history notes it all the same. |
| The pop emptied a key that had a TTL. | The push would make an immortal key. The history keeps the deadline. |
| Judge by dates, or by ticks, in place of a history. | Rejected: a `DEL` that is dated before the pop may be ordered after it. Ticks are 5 s wide, so `DEL; RPUSH; LPOP` would lose. |
| One number for each of 65,536 buckets of keys. | Rejected by arithmetic: 10,000 expiries a second touch a third of them in 3 s, and each would be a loss. |
| Give every pop at a node a session's number too. | Rejected. It would also survive a snapshot, but each reply would be kept twice, and a slow reader would hold the floor down. |
| A reply has 16 MiB, and a command only 4. | Several pushes, in order. |
| The application has the token. | It may fetch the reply at any node, so nothing is put back. |

## What it gains and costs

Thirty workers popped at three real nodes and an edge, alone, in pipelines and in transactions. Five times, two voters were frozen for 5.7 s, in which workers hung up at random.

| build | jobs received | hang-ups; `UNKNOWN`s | lost | twice |
|---|---|---|---|---|
| a24aee12 | 12,765 | 166; 49 | **261** | 0 |
| with put-backs, two runs | 13,681 and 13,254 | 150 and 169; 57 and 51 | **0** | 0 |

In the state machine, a push and a pop took 2.2 to 2.5 µs without the history, and 2.5 to 2.9 µs with it (`kv.BenchmarkPop`, four runs on a busy machine).
Each slot with a pop also saves one more record, of 17 bytes for each. The history takes up to about 20 MB.

## What is not undone

`GETDEL`, `GETSET`, `SET … GET`, scripts, and transactions with any write but a pop, of which a push would undo only a part. A value that came back after others had found it absent would revive a revoked token or a released lock, and a later write may have replaced it.
An element that rejoins its queue is what any worker that gives up a job does. `LMOVE` and `GETEX` lose nothing.
A transaction of pops and reads is undone, since that is what redis-py makes of a pipeline of pops by default.

## What failed

- The first build waited for the reset under the connection's lock. That stops the clock of a test on simulated time, so both hosts now hold their output back instead.
- It passed every test with a stand-in for the replica, and lost every element at a real node: the applier makes no reply for a slot whose callers have all timed out. `TestEachJobComesExactlyOnceThroughOutages` showed that.
- Its tester revived a cleared queue in four ways, on real processes. A pop without a token had only its element for a receipt, so a later pop of an equal one stood in for it. `LTRIM key 1 0`, `SET` and then `GETDEL`, and `EXPIRE key -1` of an emptied key were not seen as deletions.
  Any trim that empties a list could have counted. But `LRANGE` and `LTRIM key 100 -1` is how batches are taken, and that would lose the element.
