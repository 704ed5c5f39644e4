# Details of clients

The rare cases, thresholds and reasons behind [the manual's page](../../docs/clients.md). They do not cover every feature. Where the two differ, the manual is right.

## The edge

The edge passes each command to a node that is well, and gives each write a number in a [`ONCE` session](commands.md#two-prefixes), so that it can send the write again.
It needs no cluster file and no disk. Applications log in as they would to a node, in RESP2 or RESP3.
It leaves a node that is silent for 12 ms beyond its round trip; the Go client does after `HedgeAfter`, which is 20 ms.
To try it on `perch dev`, run `perch edge --nodes 127.0.0.1:6401,127.0.0.1:6402`.

It follows all members of its own region, and one that serves in each other region. Each key, or its `{tag}`, goes to the same node from every edge.
Without TLS, a seed on loopback leads only to members on loopback, and any other seed only to others.

- **A blocking pop that may have taken an element waits for the outcome,** beyond its own time-out if need be. If its client leaves or gets `UNKNOWN`, the edge [puts the element back](../../docs/commands.md#a-pop-that-nobody-gets). In a pipeline, it gets `UNKNOWN` like any write [before its client's time-out](../../docs/clients.md#pipelines-and-time-outs). Before `perch upgrade`, a pop also gets `UNKNOWN` if it is pipelined behind a write in doubt that is forbidden or meets a recovery.
- **An edge keeps to one cluster,** and logs any node that it does not use. It knows the cluster's name from `--cluster`, or from a `--ca` that `perch certs` made. It starts once most of its seeds answer as one cluster, or are in one node's cluster file. Failing that, the name will do, unless the cluster came from a restore.
- **It uses no node that lacks writes which it knows of,** as one on an old disk does. It asks its nodes for their positions every second. A new connection waits until its node has reached the highest, and a node in use may lag by 2 s.
- **It follows a restore only at SIGHUP,** since a drill and a cut look just the same. Send that once the restored cluster serves under the same name. The edge moves 2 s later, unless the old cluster still serves it. It follows `perch recover` by itself, and needs SIGHUP only if that has lost writes which it knows of.
  Writes in flight then get `UNKNOWN`, except blocking pops after a recovery, and subscribers are closed. For any other new cluster, restart the edge.
- **A clean stop takes 3 to 5 s** if clients have just written. Their last writes wait for 2.1 s, or get `TRYAGAIN`, as they always do from go-redis or on a connection that has pipelined. A pipeline that is still being sent gets up to 9.5 s. To upgrade an edge with no gap, [replace it](../../docs/operations.md#replace-an-edge).
- **A client that is far behind with its replies** gets `NOLEASE` in place of the large replies to its reads, when memory is short or its connection is ending. It then still gets those to its writes. Nodes do the same.
- **Replies over 64 KiB travel apart,** and delay no other connection's. The first such read of a key takes an extra trip to its node.
- **Connections that a firewall has forgotten are replaced within a second.** If it forgets only a subscriber's, that takes 3 s.
- **A client that reads nothing until it has sent all of a pipeline** loses the rest of it, with an error, if the replies outgrow `--buffers` first. A Unix socket holds less than a port, so that happens sooner there: 1 MB of commands with 2 GB of replies passes only at a port. Split such a pipeline.
- redis-py 8 would resend a lone `BLMOVE` too, so it takes no element in the last second of its time-out, and gets `UNKNOWN` if an outage lasts until then. With go-redis, use `BLMove` and not `Do`, which the edge cannot tell apart.
- The edge assumes that a pipeline's packets arrive within 250 ms, and that its client can read the last megabyte of replies in 500 ms.
  One split escapes it: all but a last, blocking command has been answered before that command's first byte arrives. That looks like a call of its own.

A node answers a pipeline before its client's time-out only if it has a blocking pop.
A cache loses a node's keys when that node restarts, takes a snapshot or stops answering for a range from which this user has cached keys, and at `FLUSHALL` or `SCRIPT FLUSH`. It keeps no reply of over a 16th of its size. A node has `INFO lending`.

**Give reads a client of their own** if your library shares one connection among callers, as ioredis, node-redis and rueidis do. Otherwise reads wait for the writes before them.

A connection that sends pipelines gets its own connection to a node. The edge closes that after 15 to 30 s without a command, unless a `WATCH` or `MULTI` is open.
The edge sets Go's soft memory limit by itself, unless `GOGC` or `GOMEMLIMIT` is set.

**A client's own cache is not linearizable,** with or without an edge. So do not use rueidis's `DoCache`, or the like, for a read that must be current: see [Notifications](commands.md#notifications).

These things differ from a node:

- The edge tries a command for 2.75 s. Then a write gets `UNKNOWN` or `TRYAGAIN`, and a read `NOLEASE`. Keep the client's time-out at 3 s or more, since some clients resend after one.
- After `UNKNOWN`, the connection's new writes get `TRYAGAIN` until a node has settled that write. After 15 s more, the edge closes the connection.
- **A crash of the edge looks like a crash of the server,** and some clients then resend their writes. Your own `ONCE` tokens pass through, and protect against that. The name `only-watched` has no effect.
- If the node of a `WATCH` is lost, the `EXEC` replies null. If the node of a `SCAN` is lost, or silent for 1 s, its cursor is invalid.
- A few reads get `NOLEASE` if their node is lost while a write is behind them: scans, reads of the log, reads under your own token, and long replies when memory is short. That write may wait 1 s.
- A connection with 64 or more writes in flight waits up to 200 ms longer before it leaves a silent node, and up to 1 s after moves that brought no answer.
- Every `EVAL` and `EVALSHA` goes through the log, so use the `_RO` forms for local reads.
- The edge does not resend a pipelined write that [outgrows its estimate](commands.md#work). That write gets an error, and has had no effect.
- `AUTH`, `HELLO` and `RESET` cannot be `TAGGED`. `INFO` is some node's. A reply may have 32 MiB.
- A `ONCE` without `TICK` gets `UNKNOWN too old` if it is pipelined behind the first `AUTH` since the edge started.

## Settings

The tests run [the manual's blocks](../../docs/sentinel.md#settings) exactly as they stand, and that of node-redis also without its `sendOnce`. Each takes these inputs:

- `region`: the region in which the application runs. It is the name of Sentinel's service.
- `sentinels`: the sentinel ports of that region's nodes, and then those of one or two nodes in the nearest regions.
- `user`, `password` and the TLS settings, if the cluster has them. All three ports take the same users and certificate.

**If you use `WATCH` with ioredis, node-redis or redis-py, see [Watched transactions](#watched-transactions).** Without the settings there, a crash can make the first two run a transaction without its watch, and redis-py run one twice.

Keep the connection name `region=NAME` where a block has it. It tells a node that the connection is a Sentinel client's, and where it belongs.
The region then comes home by itself after an outage, and no write applies twice however late the client hears of that. If a go-redis or node-redis lacks it at the sentinels, `perch master home` also disconnects the plain clients of that library. You may add parts of your own, as in `checkout,region=use`.

### node-redis 6.4

`sendOnce` replaces `_execute`, a method that node-redis does not document, so check it again when you upgrade. A client made by `duplicate()` needs a `sendOnce` of its own.
`connect()` waits until a sentinel answers, however long that takes. A wrong password shows only in `error` events.
If a node does not answer a new connection within 5 s, the client asks a sentinel again. The block changes `connect` for all node-redis clients in the process, but only those with `greetingTimeout` act differently.
A `use` that ends with its watch open, or after a `WATCH` that failed, returns only once a node has reset the connection.

### Lettuce (not run)

This has not been run against Perch. Version 6.8 was tried only against a stand-in for these ports, without TLS.

```java
RedisURI uri = RedisURI.Builder.sentinel("use-1.example.com", 6601, region)
    .withSentinel("usw-1.example.com", 6601).withClientName("region=" + region).build();
RedisClient client = RedisClient.create();
StatefulRedisConnection<String, String> writer = client.connect(uri);
StatefulRedisMasterReplicaConnection<String, String> reader = MasterReplica.connect(client, StringCodec.UTF8, uri);
reader.setReadFrom(ReadFrom.ANY_REPLICA);
```

Do not write through `MasterReplica`: it acts on an event only after 5 s. Lettuce always resends a write whose reply was lost.

### StackExchange.Redis (not run)

This comes from reading the source of version 3.1, and has not been run at all.

```csharp
var redis = ConnectionMultiplexer.Connect($"use-1.example.com:6601,usw-1.example.com:6601,serviceName={region},configChannel=");
var value = redis.GetDatabase().StringGet(key, CommandFlags.PreferReplica); // on every read
```

## Scans and reads of the log

`SCAN`, `KEYS`, `DBSIZE`, `XLEN`, `XRANGE` and `XREAD` can take seconds. And a cursor of `SCAN` works only at the node that gave it, while most clients spread their reads over a region's nodes.
So send these commands to the master. Give `waiter` no writes, since it would resend them.

| client | how |
|---|---|
| go-redis | `writer`, or `writer.WithTimeout(time.Minute)` for `KEYS` and `DBSIZE` of a large store |
| ioredis | `waiter`. At `reader`, one that takes over 0.5 s stops all its reads. |
| node-redis | `client.scanIterator()`. Give a blocking `XREAD` a client of its own. |
| redis-py | `waiter` |

## Watched transactions

A watch ends with its connection. Two clients then send the transaction on their next connection, where nothing shows that it was ever watched:

| client | if the connection ends between `WATCH` and `MULTI` | if it ends before the reply to `EXEC` |
|---|---|---|
| ioredis, plain or with Sentinel | **It runs the transaction unwatched.** | An error, with the manual's settings. By default it may send it again, unwatched. |
| node-redis with Sentinel | `WatchError` | An error, with the manual's settings. **By default it sends the transaction again, unwatched.** |
| go-redis, inside `Watch`; rueidis, inside `Dedicated` | An error | An error |
| redis-py | `WatchError` | `WatchError`, although the transaction may have taken effect. **`transaction()` then runs your function again.** |

A node that stops or hands over [waits for such a transaction](#where-a-pipeline-ends) for 3 s. But it cannot in a crash, a freeze or a partition.
So make watched transactions on a client whose connection name has the part `only-watched`. Both clients give the name again on each connection.
A node refuses any `EXEC` there that no `WATCH` has preceded, and any write outside a transaction, with `UNKNOWN`. That rests on no timing.

- The refused copy has no effect, but a client that resends may have sent an earlier one. So treat the error like [any `UNKNOWN`](commands.md#sending-a-watched-transaction-again).
- With ioredis, name all keys in one `WATCH`, before the first read. A node cannot tell that the first of two was on another connection.

With any client, send `UNWATCH` after a `WATCH` that got an error. The connection's next `EXEC` [replies null](../../docs/commands.md) otherwise, also if a pool has since given it to a caller that watches nothing.
For node-redis, `sendOnce` sees to that, and for go-redis and redis-py, `watching` does. redis-py's own `unwatch()` sends nothing after a failed `WATCH`, so close the connection instead, as `watching` does.

## What to expect

**Most stock clients send a write again if its reply was lost, and it then applies twice.** A crash loses the replies of all writes
in flight, which at 200 writes a second is about 50. The server cannot prevent that, because stock clients send no `ONCE`.
The manual's settings turn resending off where the client allows it, so such a write fails instead, and may or may not have taken effect.
Lettuce still resends. If that matters, use [the edge](#the-edge) or the [Go client](../../client), or send [`ONCE`](../../docs/commands.md) yourself.

| when the client's node | reads | writes | writes resume after |
|---|---|---|---|
| gets SIGTERM | None fails, if go-redis reads by way of `reading`. node-redis pauses for about 0.5 s. | None applies twice. In a pool (go-redis, redis-py), up to two writes wait and get `TRYAGAIN`, and the connection then closes. A shared connection (ioredis, node-redis, rueidis) gets 3 s of `TRYAGAIN`. Writes that are waiting at the close fail, and have had no effect. | 2.2 to 4.5 s |
| hands a region back | The same. | The same, on connections named `region=…`. Others stay open, and their writes wait for up to 3.5 s. Shared ones get 3 s of `TRYAGAIN`. | 2.2 to 4.5 s |
| freezes for under 5 s | They wait, or go to another node after about 0.5 s. go-redis and node-redis wait. No client gives up on one, provided that node-redis reads by way of `reading`. The node refuses some only if over 16,384 have piled up. | They wait. Those in flight may get `UNKNOWN`, and those behind them `TRYAGAIN`. None applies twice, unless the client's own time-out resends it, as go-redis 8 does after 3 s. | it wakes |
| is cut off | They get `NOLEASE`, and go to another node after 0.4 s, or 2 s for ioredis and redis-py. | None applies twice. Those in flight get `UNKNOWN` within 2.5 s, and later ones `TRYAGAIN`. After about 5 s the node closes the connections that wrote. | 5.7 to 5.9 s |
| crashes, or freezes for longer | They go to another node, once the client notices. go-redis takes about 20 s if it had been asking that node's sentinel. While no sentinel answers, its commands wait, unless their context has a deadline. | Those in flight lose their replies. With the manual's settings they fail. By default they may apply twice. | 0.9 to 1.5 s if only the process died; otherwise as for a cut |
| has no majority, nor has any other | They get `NOLEASE`. | They fail. No master moves, and sentinels answer `LOADING`. | a majority returns |

The times are the longest gaps between two successful writes of real clients, with three nodes 80 ms apart on four busy cores: `go test ./internal/lab/compat -run TestMeasureMoves -moves 3 -v`.

With ioredis and redis-py, a pipeline or transaction of reads fares as a single read does only if it goes by way of `reading`.

With clocks within 1 ms, these clients read [about as quickly as they `PING`](../sentinel.md#measurements), but for one unexplained run of redis-py. With no [bound on the clocks](clocks.md), a read waits for the held reads before it on its connection.

A read sees every write that was acknowledged before it began, on any connection. But reads and writes travel apart, so a read
that you send *without waiting* for a write may not see it.

## How Sentinel mode works

Each region's name is a service. Its *master* is the `client` port of one of its nodes, and its *replicas* are the `replica` ports of all its
nodes that are ready. If it has none, the nearest other region stands in. Any node answers for any region:

```console
$ redis-cli -p 6601 SENTINEL GET-MASTER-ADDR-BY-NAME apn
1) "127.0.0.1"
2) "6405"
```

A region keeps its service when its last member is removed, and also through restarts: the cluster remembers the last 64 such regions. A node that
restarts meanwhile no longer knows how far away the region is, so the stand-in may then not be the nearest. A cluster that is restored from a backup knows only the regions of its own file.
Any other name gets `ERR No such master`. Redis replies null there, which go-redis passes on as `redis.Nil`, as if the application's key were absent.

"Master" only says where a region's clients send their writes. It has nothing to do with the leader, and every `client` port takes writes.
The log names each region's master ([R22](../../docs/protocol.md#masters)), so all sentinels agree. One that reaches no majority answers `LOADING`, and clients ask another.
No master is named until some client asks a sentinel, so the first question takes as long as a write.

**A planned move.** A client that hears of a new master hangs up at once, and would resend its writes in flight. So a master that stops, or hands a region back, first lets each pipeline [come to its end](#where-a-pipeline-ends) and answers it.
Sentinels hold their answers back meanwhile. Only then does the master name its successor. Reads, and writes with `TAGGED` or `ONCE`, never wait for this.

**A silent master** keeps its writers for 5 s, since it may only be frozen. It is replaced sooner if its process has died. Its successor learns that from an idle connection to its `client` port, so let nodes reach each other's.
Once any client has asked a sentinel, a node that has not reached a majority for 1 s holds writes without `TAGGED` or `ONCE`, and after 2.5 s refuses them. So none is in flight when its clients are sent elsewhere.

**Coming home.** A stand-in hands a region back 2 s after the region's own node serves again, and closes the connections that are named for that region.
A connection with no name may be a *plain* client's, one that does not use Sentinel. A hand-back leaves it open, and delays its writes, unless its library also follows the sentinels without a name. So if one has written at the stand-in, the region waits for [`perch master home`](operations.md#send-sentinel-clients-home).
Reads come home in any case.

Some clients ask a sentinel only when they connect. So a node also closes a connection that has been in the wrong place for 2 s, at the end of a pipeline. A watch that is left open keeps its connection there.
The node goes by the connection's name. Without one, it closes only connections to the `replica` port, and a redis-py writer stays where it went.
rueidis dials the same node again, so if it has missed an event, only its `TopologyRefreshInterval` brings it home.

**Addresses** come from each node's own cluster file, and nodes tell each other. So a node that `perch member add` brings in is listed without a restart of the others.
A node with neither port is never listed, and a region with only such nodes is served by the nearest other.

**The sentinel port** takes `SENTINEL MASTERS`, `MASTER`, `GET-MASTER-ADDR-BY-NAME`, `REPLICAS`, `SLAVES` and `SENTINELS`; `SUBSCRIBE`, `PSUBSCRIBE` and their opposites; and
`PING`, `ROLE`, `INFO`, `HELLO`, `AUTH`, `CLIENT` and `QUIT`. It publishes `+switch-master`, `+sdown`, `-sdown` and `+slave`. Any user may log in. A node that has
just started answers `LOADING` until it knows the cluster. A connection may have 32 subscriptions, and is closed if it falls 1,024 events behind.
The three ports share one [limit on connections](../../docs/security.md), and each user's share of it.

## Where a pipeline ends

With their default settings, go-redis, node-redis in Sentinel mode and later versions of redis-py send a *whole* pipeline again, also the writes that had been answered. They do so if the connection
ends before the last reply, and after certain errors. The Redis protocol does not say where a pipeline ends, so Perch takes two precautions.

**No refusal makes them resend.** go-redis resends if the first reply begins with `TRYAGAIN` and a space. So on the `client` port it gets a tab in place of the space, and passes
the error to your application. Test for it with `redis.HasErrorPrefix(err, "TRYAGAIN")`, not `redis.IsTryAgainError`. Perch knows go-redis by the name that it gives, or by its `hello` in lower case.
redis-py resends after `LOADING`, so an untagged write gets `TRYAGAIN` in its place.

**A node closes a connection only at a lull,** at any clean stop or move, with or without Sentinel. A write that arrives within 3 s of the last may be the end of that pipeline, so it must be answered. It waits, unstarted:

- If the connection is to be closed, and is named `region=…`, is of a library that resends or has pipelined a write, it gets `TRYAGAIN` within 2.1 s. go-redis may retry that one, which is safe.
- Otherwise, if nothing follows it for 2.1 s, its pipeline is whole. It runs, and is answered. If it then takes over 1.8 s, the answer is `UNKNOWN`.
- If more keeps coming, the connection's writes get `TRYAGAIN` until 3 s after the last that ran.

The node closes the connection once the client's machine has acknowledged those replies, or after 5 s. Writes that arrive meanwhile have no effect. Three libraries then get [a farewell](../closing-a-connection.md#clients-that-resend), and other silent connections up to 5.2 s.

An open transaction may run to its `EXEC`, for up to 3 s from its last `WATCH` or `MULTI`, and 6 s in all. A `WATCH` that comes after the node has waited 3 s is refused, and a watched `EXEC` that comes too late gets null.

Without a farewell, a client may still resend a pipeline in which it stalls for over 3 s, or 2.1 s under the second rule above: see the [known issues](../../README.md#known-issues).
