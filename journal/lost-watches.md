# A transaction that has lost its watch

## The problem

Two lost updates stood as impossible to mend. [ioredis reconnects](bugs/ioredis-loses-its-watch-in-a-crash.md) between `WATCH` and `MULTI`, and a program [resends `ONCE token EXEC`](bugs/once-resends-a-watched-exec-unwatched.md) elsewhere.
In both, an innocent client sends the same bytes. That shows only that a fix must sometimes refuse the innocent one, which is better than a wrong answer. Those pages have the earlier attempts.

## A library that reconnects

A logged `WATCH` carries a label: its user and its client's address. Each later connection with that label is its *heir*. The heir's first `EXEC` that writes is stopped if the watch has not been ended and one of its keys has changed.

| choice | why |
|---|---|
| By user and address, and not by library | A library can be unnamed, or new. |
| Not by the transaction's keys | A watch may guard other keys. |
| A refusal does not use the watch up | The innocent twin may come first. |
| A close by the client counts too | A proxy closes in the same way. Only `QUIT` is the client's word. |
| A watch whose connection seems alive counts too | The client's end may be gone while the node's is open, and a crashed node says nothing. To ask the watch's node would miss the first. |
| But the heir waits 750 ms for such a watch | Otherwise, with no fault at all, a pool that grows beside a busy watcher has transactions refused. The writes behind that one `EXEC` wait with it. |
| Older connections are spared, by the cluster's bounds on the time | A node's own position may lag, so a watch would seem younger than it is. If the clocks are in doubt, nobody is spared. |
| A watched first `EXEC` is judged too | `WATCH a`, a reconnect, `WATCH b` loses `a`. |
| `EXECABORT` for an unwatched `EXEC` | An ioredis program that has watched nothing would ignore a null, and lose its write in silence. `TRYAGAIN` would have the true heir send it again as it is. |
| Lost watches merge once they fill half of their user's account | Otherwise 21,000 hang-ups in 2 minutes would fail all of that user's `WATCH`es. A merged watch counts as changed. |

An edge begins each line with `CLIENT FOR`, which gives its client's address and the age of that connection. Lines of older edges neither leave nor inherit watches.

On real nodes 40 ms apart, ten threads opened 400 connections for one transaction each, while six watchers on the same address fought over one key.
None was refused, in two runs. But about half waited: the median rose from 47 and 63 ms to 189 and 140, and p99 to 408 and 558. Without the watchers they took as long as at a24aee12.

**The price** falls on a program that opens a connection for each request, and closes some with a watch on a busy key. Every such connection's first transaction is stopped, unless it watches that key, or the program sends `UNWATCH`.
We found no way to tell it from a reconnect. Rules by the age of the connection, or by how often an address leaves watches, each missed a proxy's restart or a slow program, and were not built.

**Not covered:** a client that returns from another address or after 2 minutes, as in Redis; a first `EXEC` that only reads, which stays a local read; and a library that resends an `EXEC` whose reply was lost.
To keep the watch until that reply is known to have arrived would leave a changed watch behind every client that gives up after a null.

## A program that resends

The first copy may be lost before any other node has seen it, so nothing in the cluster can mark its token. The token marks itself: it must begin with `w:`. That needs no memory and no feature level, and replaced two lists of recent tokens.

The rule for heirs could have covered plain tokens without breaking any program. But a resend may come on any old connection, from any address. So one crash would have stopped all of a user's unwatched `ONCE` transactions for 2 minutes, and the rule would still have had holes.
An error at the first call is the smaller price. Programs behind an edge of an earlier release keep their plain tokens, since that edge could have a copy in doubt at an older node.

The outside script for this bug uses a plain token, so its first copy is now refused. A copy of it with `w:` still loses the update at a24aee12, and gets null here.

A refused watched `EXEC` replies null, so that its client starts again. Under a token that was wrong on any new connection, where an earlier copy may have run. It now gets the error.

## One machine

Node and edge each followed `MULTI` with flags of their own. Both now use `redisconn.Txn`. The copies had differed in rare cases, which now go as at a node: an edge too counts a `WATCH` inside `MULTI` as a watch, and gives Redis's error for a nested `MULTI` behind a refused one.
