# Putting back the elements of a pop that nobody got

## The problem

A pop in the log cannot be called back. If an outage delayed it until its client had got `UNKNOWN` or hung up, its elements were [lost](bugs/pop-in-doubt-loses-its-element.md).
Each fix for repeated pipelines made that likelier, since it answers pops sooner. To withhold `UNKNOWN` had been tried, and made go-redis repeat writes.

Nobody can tell an edge that died before it passed a reply on from one that died after. That holds for a third party. The pop's *holder* knows, for as long as it lives: a node, an edge or the Go client.

Release 0.11 built on that, and testers found twelve ways in which it still lost jobs. They had one cause. The only copy of an element was in a goroutine, and the log kept a lossy history of hashes to judge its return.

## The design

| | |
|---|---|
| One queue | Each holder has a `putback.Queue` for each user, and opens a claim there for each attempt of a pop. A round first learns what all abandoned pops have taken, and then pushes that back in one ordered pipeline, newest first. Stops, `Close` and hand-overs wait for it. A queue that owes 64 MiB lets no pop start. |
| No guess | A hang-up before the reply counts as gone, be it a FIN, a reset or TLS's alert. The reply is an error. |
| Escrow, from level 5 | The log keeps each pop's reply under the holder's name and number. `FORFEIT` fetches it, at any age. `RETURN` is a push that lists the pops which it undoes, and each part runs once. `SETTLEPOPS` releases pops, once a second, or sooner if they are many or large. |
| Sources | The escrow follows each key that has held pops, by the key itself: its deadline, even while it is empty, its renames, and its deletion. |

Level 4 keeps the history, and has a push for each pop. So do the pops of 0.11's edges and Go clients at any level, since those never settle.

## Attacks on the design, and what they changed

The first plan had the origin's floor release the escrow, and `RETURN numbers keys` push from the log's own copy.

| attack | answer |
|---|---|
| A session's floor passes a pop once the edge has its reply, which may then wait for a slow reader. To hold the floor would keep every later reply, and an idle holder states no floor at all. | Pops are settled by name, in a command of their own. |
| A return without its elements has no size. Its origin could not estimate it or gather its pages, and the stream would need another kind of entry. | It carries the elements, and is an ordinary push with a judge. It may push at most twice the bytes of its pops' replies. |
| After a `RENAME`, the elements belong in a key that the return has not named. | It has no effect, and replies with the new name. The holder sends it again, with the user's rights. That shows a user the new name of a key that it could write. |
| At a node of 256 MiB, 27 replies of 1 MB would fill the account. | A reply leaves memory once it is saved, and counts a sixteenth. Only the origin of a question reads it back. The first build kept small ones, and [a slow reader filled it](bugs/one-slow-reader-at-an-edge-stops-all-pops.md). |
| An edge does not know the cluster's level, and 0.11's nodes do not tell it. | A pop names its holder by its session, `held~…`, which any node takes. A return that is an unknown command is followed by the old push. |
| A node's pop has no token, so `FORFEIT` cannot cancel it. | It is asked about only after the replica has timed it out, and so has it in its order. The first build also asked after a time-out of the server's own, which reading the code showed. |
| Programs that exit without `Close` leave a second's pops each. Held for a day, those could fill the account. | A user who is halfway to a refusal loses pops after half an hour. No other user does. |
| A return is turned away for one cleared pop, and the next one to that key passes it. | Each names the last part of the one before. |
| Many pops in one push may be too much work. | The holder halves it. |
| One key takes no writes, as when its share is down. | It goes last, and holds up no other. |
| Full disks would take any push with a forged receipt. | From level 5 they take only returns. At level 4 a user can so add data until the disks are exhausted. |
| At level 4, let one push carry many pops under the oldest one's receipt. | Rejected. An edge does not know their order in the log, and a recovery may have kept only some. |
| The application has the token. | It may fetch the reply at any node, so nothing is put back. |

Of a reply that [an evicted reader](bugs/evicted-reader-loses-its-pops.md) has got in part, an edge puts back [the elements that had not begun to leave](bugs/half-sent-reply-is-put-back.md).

## What it gains and costs

| check | result |
|---|---|
| `cluster.TestEveryJobIsAccountedFor`: twelve workers hang up at any moment, behind proxies and TLS, through stops, hand-overs, full disks, a cut of ten minutes, a snapshot, a rename and an upgrade | In twelve seeds, each with 700 to 1,600 pops in doubt or without a worker, no job was lost or came twice. |
| A record on six real nodes with shares, through 37 faults. Its judge no longer excuses a clean stop, a snapshot or a renewed TTL. | 1,330 jobs were put back. Those that were lost had a cleared key (37), a killed node or edge (5), or a reply on its way (9). |
| 100,000 pops of the Go client in doubt, at round trips of 250 ms, on simulated time | They were back after 2.7 s at level 5, and 18 s at level 4. |
| A real edge, at the same distance | 54,182 were back within 5 s. With 0.11's nodes, 78,804 took about 17 s. 0.11's own edge put back 130 a second. |

Three nodes and an edge shared four cores of a busy machine. Twenty connections of `redis-benchmark` pipelined 50 `LPOP`s of 64 bytes. Each figure is the range of six alternating runs.

| | 0.11 | level 5 |
|---|---|---|
| pops a second at a node | 96,000 to 110,000 | 62,000 to 69,000, and once 30,000 |
| CPU of each node for one | 9.8 to 11.5 µs | 16.8 to 20.1 µs |
| pops a second at the edge | 71,000 to 89,000 | 58,000 to 74,000 |
| CPU of each node for one | 10.8 to 13.5 µs | 13.3 to 16.6 µs |

The slow run was not explained. `RPUSH` and the edge's own CPU did not change beyond the noise. Much of the cost is the record that each pop saves and deletes. One record for a slot would save some, but could go only when its last pop is settled.
In the state machine alone, a push and a pop took 4.9 to 5.9 µs at level 4, and 6.7 to 9.3 µs at level 5 (`kv.BenchmarkPop`).
A worker that pops less than once a second doubles its writes to the log, since each pop is settled by itself.
The escrow may take half as much memory as tokens do, a quarter more for users' floors, and an eighth more for [holders that hold little](bugs/dead-holders-stop-a-users-pops.md).

## What is not undone

`GETDEL`, `GETSET`, `SET … GET`, scripts, and transactions with any write but a pop, of which a push would undo only a part. A value that came back after others had found it absent would revive a revoked token or a released lock, and a later write may have replaced it.
An element that rejoins its queue is what any worker that gives up a job does. `LMOVE` and `GETEX` lose nothing.
A transaction of pops, reads and commands such as `PING` is undone, since that is what redis-py makes of a pipeline of pops by default.

A holder gives up, with an error in its log, if it is stopped in an outage that outlasts the stop, if it is removed from the cluster, or if its user has lost the right to the key.
The log still has those elements for a day. It never pushes them by itself, since it cannot tell them from delivered ones.

## What failed

- **The probe** of 0.11 wrote one byte to a client that had hung up, and waited for a reset. A proxy acknowledges that byte. The price of dropping it is that `nc -N` can no longer pop.
- **The history** of 0.11 had receipts for two minutes, and keys by their hashes. Its tester revived a cleared queue in four ways: by an equal element, `LTRIM key 1 0`, `SET` and then `GETDEL`, and `EXPIRE key -1` of an emptied key. The escrow keeps those rules.
  Any trim that empties a list could have counted. But `LRANGE` and `LTRIM key 100 -1` is how batches are taken, and that would lose the element.
- **A pipeline of single pushes was slower than expected.** Each push to a small list is estimated as costly, so about 300 went in a round trip, and the rest were refused after a second. 4,000 took 2.2 s. That is why a return joins up to 10,000 elements.
- **To abandon a pop as soon as its client was seen to have gone** reversed a list, since a later pop of the same pipeline ran before the push. A connection's pops are now abandoned together, at its end.
- **The receiver's own read** was thought enough to see the end of TLS. The seeded search showed that it does not read while a command waits behind a blocking pop.
- **To end every attempt at its pop's time-out** let the write behind it start, and outlast go-redis. A pipeline that has a deadline keeps that.
