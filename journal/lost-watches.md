# A transaction that has lost its watch

## The problem

Two lost updates stood as impossible to mend. [ioredis reconnects](bugs/ioredis-loses-its-watch-in-a-crash.md) between `WATCH` and `MULTI`, and a program [resends `ONCE token EXEC`](bugs/once-resends-a-watched-exec-unwatched.md) elsewhere.
In both, an innocent client sends the same bytes. That shows only that a fix must sometimes refuse the innocent one, which is better than a wrong answer. Those pages have the earlier attempts.

## A library that reconnects

A logged `WATCH` carries a label: its user and its client's address. Each later connection with that label is its *heir*. The heir's first `EXEC` that writes is judged by those watches that have not been ended, and whose keys have changed.

| choice | why |
|---|---|
| By user and address, and not by library | A library can be unnamed, or new. |
| A transaction that names a watched key is always stopped | That is the lost update. The innocent twin may come first, so a refusal does not use the watch up. |
| One on other keys, a *stray*, is stopped only after a real loss, and only 8 or 128 times | A watch may guard other keys. But see below. |
| A close by the client counts too | A proxy closes in the same way. Only `QUIT` is the client's word. |
| A watch whose connection seems alive counts too, for its own keys | The client's end may be gone while the node's is open. |
| A crash is told by the processes that the heir's node hears | A crashed node logs nothing. Heartbeats for watches would cost entries in an idle cluster. |
| But the heir waits 750 ms for such a watch | Otherwise, with no fault at all, a pool that grows beside a busy watcher has transactions refused. The writes behind that one `EXEC` wait with it. |
| Older connections are spared, by the cluster's bounds on the time | A node's own position may lag, so a watch would seem younger than it is. If the clocks are in doubt, nobody is spared. |
| A watched first `EXEC` is judged too | `WATCH a`, a reconnect, `WATCH b` loses `a`. |
| `EXECABORT` for an unwatched `EXEC` | An ioredis program that has watched nothing would ignore a null, and lose its write in silence. `TRYAGAIN` would have the true heir send it again as it is. |
| Lost watches merge once they fill half of their user's account | Otherwise 21,000 hang-ups in 2 minutes would fail all of that user's `WATCH`es. To a merged watch, every heir is a stray. |

An edge begins each line with `CLIENT FOR`, which gives its client's address and the age of that connection. Lines of older edges neither leave nor inherit watches.

On real nodes 40 ms apart, ten threads opened 400 connections for one transaction each, while six watchers on the same address fought over one key.
None was refused, in two runs. But about half waited: the median rose from 47 and 63 ms to 189 and 140, and p99 to 408 and 558. Without the watchers they took as long as at a24aee12.

**The first version stopped every heir,** whatever its keys, as the review had proposed. We had feared for programs that open a connection for each request, and built it anyway.
The black-box test is such a program, and keeps watches on changed keys open for up to 110 s. It got 1,894 `EXECABORT`s, counting those for its plain tokens and for repeats under a token, and one crash would have stopped all its transactions for 2 minutes. Hence the rules for strays.
Now, through three faults in 38 s, 51 of its 787 transactions were stopped, none before the first fault. The latencies above are from the first version; one run of this one gave none refused, a median of 105 ms and a p99 of 401.

**The price** that remains falls on a program that leaves watches on a busy key, and also writes that key in unwatched transactions on new connections. Its bytes are those of the lost update.
A stray on a connection that is under 500 ms old also waits that long, while a changed watch of its address is open.

**Not covered:** a stray beyond those limits, or whose old connection is still open at the node; a client that returns from another address or after 2 minutes, as in Redis; a first `EXEC` that only reads, which stays a local read; and a library that resends an `EXEC` whose reply was lost.
To keep the watch until that reply is known to have arrived would leave a changed watch behind every client that gives up after a null.

## Libraries that are known to be silent

At level 5 the first three of those gaps, and reads, are closed for ioredis, node-redis and Lettuce. We have run the first two; Lettuce is there for its default of reconnecting by itself.
A `WATCH` and an heir both say whether their client is one of these. Such a watch is filed a second time, under its user alone. There it counts as naming every key of such an heir, so the rule needs no new case.

| choice | why |
|---|---|
| Both sides must be marked | A library can only have lost its own watch. The review's design held every watch of the user against these heirs, so one go-redis watcher would have cost Bull its transactions. |
| The rule by address still applies as well | The watch may have come through an older edge, which marks none. |
| A merged watch keeps the mark | So a full account refuses more, and not less. |
| A first transaction that only reads goes through the log only while its node knows of such a watch of its user | Otherwise it stays local, also without a majority. |

**False refusals.** On three real nodes, 20 Bull 4 queues with ioredis 5.11 each ran 10 jobs on new connections, and half of the jobs failed. The watchers had Bull's user, at another address. Each row is one run.

| beside Bull | its transactions | refused | jobs that ended within 1.5 s |
|---|---|---|---|
| nothing | 120 | 0 | 200 |
| six watchers that name ioredis, and fight over one key | 120 | 0 | 200 |
| a lost and changed watch of go-redis | 120 | 0 | 200 |
| a lost and changed watch of ioredis | 40 | 20 | 20 |

So Bull, which never watches, loses nothing by itself. But one lost watch of ioredis stops the first transaction of each of its user's new workers, and none of those ended another job in that time. A separate user avoids it.

## A program that resends

The first copy may be lost before any other node has seen it, so nothing in the cluster can mark its token. The token marks itself: it must begin with `w:`. That needs no memory and no feature level, and replaced two lists of recent tokens.

The rule for heirs could have covered plain tokens without breaking any program. But a resend may come on any old connection, from any address. So one crash would have stopped all of a user's unwatched `ONCE` transactions for 2 minutes, and the rule would still have had holes.
An error at the first call is the smaller price. Programs behind an edge of an earlier release keep their plain tokens, since that edge could have a copy in doubt at an older node.

The outside script for this bug uses a plain token, so its first copy is now refused. A copy of it with `w:` still loses the update at a24aee12, and gets null here.

A refused watched `EXEC` replies null, so that its client starts again. Under a token that was wrong on any new connection, where an earlier copy may have run. It now gets the error.

## One machine

Node and edge each followed `MULTI` with flags of their own. Both now use `redisconn.Txn`. The copies had differed in rare cases, which now go as at a node: an edge too counts a `WATCH` inside `MULTI` as a watch, and gives Redis's error for a nested `MULTI` behind a refused one.
