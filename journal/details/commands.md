# Details of commands

The rare cases, thresholds and reasons behind [the manual's page](../../docs/commands.md). They do not cover every feature. Where the two differ, the manual is right.

## Expiry

A key is ended by a command in the log, never by a reader's clock. So it ends everywhere at once: when any
node has shown it gone, none shows it again. The leader orders that [ahead of its time](../closed-time.md).
A command that meets a due key which no closing ends [ends it itself](../overdue-keys.md). While no writes can be ordered, a read of it is refused.

While keys are over 1 s late, writes that set a TTL, and scripts that may write, are slowed to half the rate at which keys end. One that has waited 1 s gets `TRYAGAIN`.
That spares light users, and about 1,000 single-key writes a second at each node, such as locks. A writer that outruns expiry is slowed in waves, during which keys [were up to 4.3 s late](../bugs/steady-writes-outrun-expiry.md).

A lifetime counts from when the node took the command, or from the closed time of its slot if that is later. Deadlines are wall-clock times, so they are as exact as the nodes'
clocks. A node whose clock is over 250 ms from the median of the voters', and over a round trip, goes by that median, which `TIME` shows.
A minority of wrong clocks, however wrong, shortens a lifetime by at most 250 ms: half at the node that took the command, and half at one that meets the key.
Clocks cannot be read at one instant, so one that has been mended counts as wrong for 1.5 s more.
Where a slow link leaves more doubt about the time, the key ends late and not early: by up to one and a half round trips at that node, and as much at the leader.
Such a node refuses a transaction that has both a lifetime and a stated deadline, with `TRYAGAIN`, but only while it cannot tell whether that deadline has passed.

No later command at a node finds a key that is due by its `TIME`. After the clocks are set back, all nodes refuse writes that set a TTL until the keys that had ended are cleared away.

The time is *in doubt* at a node in these cases, and `perch_time_in_doubt` in `/metrics` is then 1:

- Some voters are out of reach, and the rest disagree, as when two of three are left and their clocks differ.
- The number of voters is even, and the two middle clocks disagree.
- The node has just started or woken, gets no answer from a majority within a second, or has lagged behind a change of members for 2 s.

That node answers `TRYAGAIN` to writes that set a deadline, or ask for a `TTL` in their transaction. It also refuses commands and scans that meet a key which seems overdue. If it is the leader, a key ends once all of a majority's clocks have passed its deadline. Other commands go on, `TTL` and `TIME` by a guess.

## Transactions

`MULTI`, `EXEC`, `DISCARD`, `WATCH` and `UNWATCH` work across any keys. The steps can be any of the commands on keys, `XADD`, `PUBLISH` and scripts.
Commands of the connection, such as `PING`, are queued too, and run only if the transaction does. From feature level 3, one under `ONCE` that has a `TIME` ends with a `TIME` step in the log, whose result is in milliseconds.
As in Redis, a step that fails does not undo the others.

- A transaction that writes costs one write. `ONCE token EXEC` makes it safe to send again. A [watched](#sending-a-watched-transaction-again) one needs a token that begins with `w:`.
  `ONCE token MULTI` means the same. A token before a step or a `WATCH` is an error.
- One of reads alone, without `WATCH`, is as local as an `MGET`.
- `WATCH` notices every change, also a key that is created and deleted again. For that it goes through the log, and so takes
  about as long as a write. For a single string, `SET … IFEQ` does the job in half the time.
- Once a client has sent `WATCH`, its next `EXEC` on that connection is conditional. If the `WATCH` failed, that `EXEC` replies null. Only one that Redis would refuse too, for want of rights or keys, is forgotten.
- `WATCH perch:log` fails, because every write appends to the log. To append only if nobody else has, watch a counter and `INCR` it in the same transaction.

### Sending a watched transaction again

[The manual](../../docs/commands.md#sending-a-watched-transaction-again) has the steps. A copy under a token that begins with `w:` has no watch of its own, so it is given one that has failed.
Its reply is therefore the first copy's, or else null. Without a token, a watched transaction that got `UNKNOWN` cannot be settled.

### A watch that loses its connection

| the `EXEC` | is stopped |
|---|---|
| names a key of that watch, and has not watched that key itself | always |
| is unwatched, and names only other keys | if the watch's connection has ended, or its node. But in 2 minutes, at most 8 such are stopped for a user and address, or 128 after a node's failure. |

Once a user's watches take over 4 MiB, its lost ones forget their keys, and only the second row applies.
If the watch may still have its connection, the `EXEC` first waits up to 750 ms for it to end.
A connection that begins with `UNWATCH` is never stopped. An `EXEC` with a bad token ends its transaction. After a `MULTI` with one, every command fails until `EXEC` or `DISCARD`.

## Pops

- The node, edge or Go client logs an `LPUSH`, `RPUSH`, `SADD` or `ZADD NX`, whose token begins with `putback:`. Until then others find the elements absent, and may pop those behind them. Those of several pops return in any order.
- Nothing is put back if the key has since been deleted, replaced or flushed, or has expired. `LTRIM key 1 0`, and a `ZREMRANGE` of everything, count as deletions. `LREM`, `ZREM` and other trims do not. A key that the pop had emptied regains its TTL.
- A pop that finds others waiting makes its first attempt in its turn, or at its time-out. So its null comes one write's time late.
- Pipelined blocking pops run one after another, so use `BLMPOP` with `COUNT` for many elements. go-redis, and redis-py from version 6, would time out and resend such a pipeline. So for them, a pipelined pop gets `TRYAGAIN` in place of an element in the last 2 s of [their time-out](../../docs/clients.md#pipelines-and-time-outs), and so do the writes behind it. A pop that is sent by itself is not affected.
- The cluster remembers pops for 2 minutes in which it runs, and at most the last 196,000. A node that needs a snapshot before a pop ends puts nothing back.

## Scripts

`EVAL`, `EVALSHA`, `EVAL_RO`, `EVALSHA_RO` and `SCRIPT LOAD|EXISTS|SHOW|FLUSH|KILL|HELP` work as in Valkey 9, also under `ONCE`, `TAGGED` and `MULTI`.
Scripts are Lua 5.1 with `cjson`, `cmsgpack`, `bit`, `struct`, `redis` (also called `server`) and shebang flags.
The tests run redsync, redis_rate, rate-limiter-flexible and django-redis unchanged.

```console
$ redis-cli -p 6401 EVAL "if redis.call('DECR', KEYS[1]) >= 0 then return 1 end redis.call('INCR', KEYS[1]) return 0" 1 stock:sword
(integer) 0
```

- **A script is atomic, and costs one write,** however many commands it calls. So use one in place of `WATCH` for a contended key.
- **`EVAL_RO` and `EVALSHA_RO` are local, linearizable reads.** So is a script that begins `#!lua flags=no-writes`, except under an untagged `ONCE` or at an edge. Any other script is a write, even if it only reads.
  The first use of a new source goes through the log. Reads of over about 6,000 steps share half of a node's cores, by turns among users. The replica port runs `EVAL` and `EVALSHA` as their `_RO` forms.
- **Pass every key in `KEYS`.** A script that touches another key gets an error, and has no effect. But if one key in `KEYS` begins with `bull:` or `asynq:`, the script may touch about 1,300 others with that prefix.
  In return, a write to any key under such a prefix holds the reads of all of them. That list of prefixes is fixed.
- **A script that fails keeps its earlier writes,** as in Redis. But it is undone, with the transaction around it, if it passes a limit, touches a key that it may not, or needs the time while that is [in doubt](#expiry).
  Those errors say "had no effect", and `pcall` cannot catch them. A node in doubt gives `TRYAGAIN` to a script that names `PX`, `TIME` or the like. A script's own error that begins with one of [Perch's codes](#errors) or `NOSCRIPT` gets the prefix `ERR the script replied:`, since the script may have written.
- **Time stands still in a script.** `TIME` has whole milliseconds. It never goes back from one writing script to the next, unless the voters' clocks are set back by over 3 s. `math.random` differs in each run, and after `math.randomseed` gives Valkey's numbers.
- **A script cannot call** the commands on [all keys](../../docs/commands.md#all-keys), those of the log, fences, `WATCH`, or any command of the connection but `PING`, `ECHO`, `TIME` and `SELECT 0`.
- **The cache of scripts is the cluster's.** It outlasts restarts, `FLUSHALL` and a restore. It holds 16 MiB, counting 2 KiB more for each script, and then drops the least used scripts of the user who has most.
  So be ready for `NOSCRIPT` even after `SCRIPT LOAD`. `NOSCRIPT` uses up a `ONCE` token, so send the `EVAL` under a new one.
  `SCRIPT FLUSH` holds all reads for a round trip.
- **In `perch:log`,** a script's entry has the field `effects`. A consumer replays that, at the entry's `time`, in place of `command`. `SCRIPT`, `NOSCRIPT` and undone scripts make no entry.
- When the disks are full, a script that may write gets `OOM`, even if it only deletes.

| limit of a script | |
|---|---|
| steps | About 1 million, or 10 to 50 ms, less the [work](#work) of its commands. A write that touches 1,000 undeclared keys gets four times that. There is no `BUSY` state, so `SCRIPT KILL` always says `NOTBUSY`. |
| memory | 16 MiB allocated in all, and never refunded. Build long strings with `table.concat`. |
| source | 1 MiB, 50,000 tokens and a nesting of 200. About 150 KB of different sources in one `MULTI`. |
| recursion | A few thousand calls, tail calls included. |

Once a user's scripts have run for 750 ms longer than the time that has passed, the log [defers](../deferred-commands.md) all but its shortest, and their nodes send them again at a slower pace.

Scripts differ from Valkey's in these ways:

- `pairs` and `cjson.encode` go in order of insertion, and `table.sort` is stable. `#` of a table with holes, and the texts of syntax errors, may differ. `goto` is reserved, and `'\256'` is accepted.
- There is no `arg`, coroutine, `string.dump`, `sinh`, `cosh`, `tanh`, `load` (use `loadstring`), `cjson.new`, cjson's settings of depth, buffers and invalid numbers, `redis.acl_check_cmd`, `FUNCTION` or debugger.
- `bit` gives other results for very large numbers, such as 123456789012345678. `tostring(0/0)` has no sign, `cjson.decode` takes no hexadecimal, and a `gsub` replacement that ends in `%` adds no zero byte.
- `redis.log` prints nothing, cjson's settings last for one run, and flags other than `no-writes` change nothing.

## Notifications

These work at nodes and edges, in RESP2 and RESP3:

| | commands |
|---|---|
| messages | `PUBLISH`, `SPUBLISH`, `SUBSCRIBE`, `PSUBSCRIBE`, `SSUBSCRIBE`, their opposites, and `PUBSUB` |
| keyspace events | `CONFIG SET notify-keyspace-events`. The setting is the whole cluster's, and is saved. The class `m` is refused. |
| client-side caching | `CLIENT TRACKING`, `CACHING`, `GETREDIR` and `TRACKINGINFO` |

**Subscribers hear messages in log order, each once.** A read that follows a message, at any node, sees every write before it. A new subscriber may hear a message that was acknowledged just before.

**A subscriber that is still connected has missed nothing.** It is closed if its node takes a snapshot or is cut off for 3.5 to 6 s. So it is if it falls 32 MiB behind, is furthest behind when all queues are full, or has many patterns that match the same messages.
After reconnecting, read the state again. A node that is not current answers `SUBSCRIBE` with `NOLEASE`, and closes.
An edge keeps its subscribers through the loss of a node if, within 3.5 s, it finds another that still has their messages. Nodes keep 9 MB of those with 1 GiB of `--memory`, and 90 with 32.

**A stock client's own cache is not linearizable.** A write is acknowledged without waiting for invalidations, so a cached read can be stale.
No invalidation is lost. All keys are invalidated by `FLUSHALL`, a snapshot or an edge's change of node, and every 0.5 to 1.5 s while the node is cut off. A direct client of a frozen node keeps its cache until its own ping times out.

These things differ from Redis:

- `PUBLISH` is a write. It takes as long, works under `ONCE`, and is in `perch:log` and in backups. The replica port refuses it.
- **Its reply counts only the subscribers of the node that took it,** and is 0 in a script.
- `UNSUBSCRIBE` waits to deliver the messages that were acknowledged before it. After 3 s it gets `NOLEASE`, and the connection ends.
- `PUBSUB` counts all nodes that answer within 1.5 s, and takes as long as two writes.
- Subscriptions, `PUBSUB`, `CONFIG SET` and the commands for caching are refused inside `MULTI`. Subscriptions and the commands for caching cannot be `TAGGED`.
- Tracking may invalidate keys that have not changed. After a script on `bull:` or `asynq:`, the next change there invalidates all keys. `perch:log` is not tracked. `REDIRECT` needs a connection of the same user, at the same node or edge.

**Set `TryNextAfter` to 4 s in rueidislock.** By default it gives a write 20 ms, and can then wait for ever.

## Fences

[`perch import`](imports.md#what-success-means) uses these commands, so that the late writes of one run cannot undo the next. Each user has 256 counters, called lanes,
which start at 0 and are never reset.

| | |
|---|---|
| `FENCE lane` | Replies with the lane's number. |
| `FENCE lane number` | Adds one to the number, and replies with the result. |
| `FENCEBY lane number step` | Does the same with a step from 1 to 2³². |
| `MSETFENCED lane number key value…` | Is an `MSET`, and appears in the log as one. |
| `EXECFENCED lane number step…` | From feature level 2, runs all its steps or none, and appears in the log as an `EXEC`. Each step follows its number of words, and is a `SET`, `DEL`, `HSET`, `SADD`, `ZADD`, `RPUSH`, `PEXPIRE`, `PEXPIREAT`, `PEXPIRETIME` or `RENAME`. It may name the user's own spare keys without a right over them. From level 5, its only step may be an `EVAL`. |
| `FENCEWATCH lane number prefix mark names` | From level 5, replies with a second, negative number for `EXECFENCED`. That lasts until a write within the prefix has one of the names, or the lane advances. It needs the right to read the prefix. `XINFO NAMES perch:log:PREFIX position mark` gives the names of earlier writes. Both are for [the undo](../export.md#proof-before-each-write). |

The last five reply `FENCED`, and have no effect, unless the lane has that number. All take as long as a write. `FENCE` has no entry in the log, and
needs the right to write some key. None can be a step of a transaction. Under a `ONCE` token that has been used,
each gets the first reply and has no effect, like any other write.

A restore, or a forced recovery that loses writes, sets a lane back with the rest of the data. To keep out a process from before that, advance the lane by
a random step, as `perch import` does with `FENCEBY`.

`LOGID` replies with a name for the log, which changes with each `perch restore` and `perch recover`. While it stays the same, neither has lost an
acknowledged write. A node without a lease replies `NOLEASE`.

## Two prefixes

**`TAGGED tag command…`** replies with the array `[tag, reply]` as soon as the reply is ready. Tagged commands have no
order among themselves, and do not wait for untagged ones.

**`ONCE token command…`** makes a write take effect at most once for that token, at whichever nodes it is sent to. Each
repeat gets the first reply, even if that was an error, and whatever command follows the token. Tokens are kept for at
least 2 minutes and are shared by all clients of a user, so draw them at random. On a read the prefix does nothing.
Every copy must reach a node within 2 minutes of the first: [guarantees.md](guarantees.md#what-once-promises) says exactly what is promised.

**`ONCE token TICK n command…`** removes that time limit. `LASTTICK` gives the log's own time, a number that grows about every 5 s; so does `perch_tick` in `INFO`.
Take it from any node at most a minute before the first copy, and state the same number on every copy. One number serves any amount of writes.

**`ONCE session TICK t SEQ n FLOOR f command…`** is for authors of clients. The Go client and the edge send it. `session` is a random name of up to 40 bytes that is never reused, `n` numbers its writes, and `f` is the lowest number that still awaits an answer.
Every copy of a write has the same words. Nodes keep replies only from the highest floor on, and a copy below it gets `UNKNOWN too old for its session`. Numbers give no order, and may have gaps. Use a token if a repeat may come from another process.

They combine in this order: `TAGGED 7 ONCE a1b2 INCRBY coins:42 100`.

## For authors of clients

| | |
|---|---|
| `CLIENT STRICT` | For programs that resend writes on another connection: see [One connection](../../docs/protocol.md#one-connection). |
| `SUBLEASE`, `LEND` | A cache's commands (R25). `internal/protocol/sublease/text.go` has their forms. |
| `AWAITKEYS key… timeout` | Replies 1 when a list or sorted set seems to have an element, and otherwise 0. Edges and the Go client send `timeout:kind:untried:name` between a blocking pop's attempts, which holds a place in line and needs the right to write. With an empty name it replies 2 at once if others wait. |
| `CLIENT SHARED ON\|OFF` | While it is on, a tagged read that is answered at once gets `LARGE` in place of a reply of over 64 KiB. Ask again on another connection. |
| `CLIENT EDGE` | An edge's figures, for the status page. |

## Order on a connection

Untagged commands take effect, and are answered, in the order sent. Writes and transactions travel together, with the reads
between them, so a pipeline takes one round trip. Reads that meet writes in flight wait together, not one after
another ([R20](../../docs/protocol.md#one-connection)). Anything else waits for all that came before it, and holds up all that comes after.

So **a read behind a write waits for that write**, which may be a few hundred milliseconds, and so does a read behind a
read that is held, a `WATCH` or a `SCAN`.
Give reads a connection of their own, or use `TAGGED`.

A pipeline is not a transaction: its first writes may take effect although a later one is refused. But **once a command gets `TRYAGAIN` or
`LOADING`, so does every write behind it in its pipeline**. An application that then sends the pipeline again from that command
applies nothing twice. No stock client [does that by itself](clients.md#where-a-pipeline-ends).

The Redis protocol does not mark the end of a pipeline. Perch takes it to end when the client pauses between two commands, at least 250 ms after the refusal, and holds
back the last reply until then. On a connection that never pauses, the refusal ends after 100 ms, as soon as no input is waiting, and after 1 s in any case.
Time in which the node does not read the connection, because too many of its commands are waiting, does not count.
So a pipeline that stalls for longer, exactly between two commands, counts as two. Each reply still tells the truth about its own command: send again only those that were refused, or put `ONCE` on the writes.

If a command times out, those
waiting behind it that cannot be answered at once fail too, with `TRYAGAIN` or `NOLEASE`. So does a write or `WATCH` that has waited over 2.8 s for its turn,
as behind a blocked `XREAD`. If a write times out while the node has no room to read on, the writes of its pipeline that are still unread get `TRYAGAIN`.

## Errors

| starts with | meaning | what to do |
|---|---|---|
| `NOLEASE` | A read was refused: the node could not prove that it is current, and reached no node that could. | Try another node. |
| `TRYAGAIN`, `LOADING` | This attempt certainly had no effect. Only a tagged write gets `LOADING`. | Send it again. |
| `UNKNOWN` | The write may or may not take effect, now or later. It comes within 4 s, and the connection stays open. | Send it again only under `ONCE`, with the same token. |
| `UNKNOWN too old` | This copy of a `ONCE` write came too late to be judged, and had no effect. An earlier one may have. The last word is the log's tick. | If it was the only copy, start again. Otherwise read the data to find out. |
| `REPLYLOST` | A repeat under `ONCE`: the write has run and changed no key, but its long reply was [not kept](#the-memory-for-tokens). | Do not send it again under a new token. |
| `OOM` | The user's share of the memory for tokens is full, or [the disks nearly are](operations.md#when-disks-fill-up). The write had no effect. | Send it again later. |

Below feature level 2, a write that was more work than estimated gets `ERR the command's values grew…` or `ERR the script was more work…`, and has no effect.

A node gives up on a write 3 to 3.2 s after reading it from the socket. The rest of the 4 s is for the ways in and out. A connection is not read while it has [too much unanswered](#limits),
or while its pipeline [waits for room](guarantees.md#overload). So a client that outruns the cluster, or does not read its replies, [can wait longer](../bugs/late-answers.md). So can one
with more than about 25 untagged commands unanswered, while the node's [memory for connections](#limits) is spent.
Replies keep their order, so untagged reads that still wait for other nodes when a write behind them is 3.2 to 3.5 s old get `NOLEASE`. So do `SCAN`, `KEYS`, `DBSIZE` and
reads of the log, except that a blocked `XREAD` returns as if it had timed out.

A write whose connection breaks is as uncertain as one answered `UNKNOWN`. **Most clients [resend such writes by themselves](clients.md#what-to-expect),** so an `INCRBY` can count twice.
`ONCE` makes resending safe, and [`perch edge`](clients.md#the-edge) adds it for you.

## The log as a stream

`XLEN perch:log`, `XRANGE perch:log start end [COUNT n]` and `XREAD [COUNT n] [BLOCK ms] STREAMS perch:log id` read the one order
of all writes. They include every write acknowledged before they began, and take about as long as a write, so ask for many
entries at a time. A consumer that passes its last id may go on at any node: it never skips, repeats or rewinds. A blocked read
on a node that is cut off ends with `NOLEASE`. A restore or a forced recovery can give the same ids to other writes,
so a consumer should ask for `LOGID` after each read, and stop if that has changed.

Writes take effect in that order, so every read shows a state that a consumer passes through:
see [what the one order promises](../../docs/guarantees.md#what-the-one-order-promises).

`XADD perch:log * field value…` appends an entry of the application's own, and replies with its id.

An entry's id is `<position>-0`. Positions are consecutive from 1 and the same on every node. Its fields are:

| field | value |
|---|---|
| `command` | The command as a RESP array of bulk strings, with its name in upper case and without prefixes. |
| `hash` | 32 hex digits: a running hash of the stream through this entry. It shows divergence, and is not cryptographic. |
| `time` | When a node took the command, in milliseconds since 1970. A lifetime in the command counts from here. It need not rise from entry to entry, and is 0 if the time was [in doubt](#expiry). |
| `result` | Its reply, in RESP2. A failed `SET NX` has `$-1\r\n`. The field is empty for a reply of over 1 KiB, and a longer error is cut short. Entries from release 0.5 or earlier lack it. The hash does not cover it. |
| `token` | Its `ONCE` token, or `session:number`, if it had one. |
| `user` | Who sent it. |
| `effects` | For a script or `SPOP`, or a transaction with one: the commands that changed keys, in order, as RESP arrays one after another. |

An `XADD`'s own fields are there too, unless they have one of those names. Only its own `result` is kept in place of Perch's. Two commands appear only in the log:

| command | meaning |
|---|---|
| `EXPIRED key…` | These keys reached their deadlines. A consumer deletes them here. To reads, they were absent [a little earlier](../../docs/commands.md#expiry). |
| `EXEC 3 DECRBY coins:7 60 3 SADD items:7 sword` | A transaction. Each step follows the number of its words. An `XADD` among them gets this entry's id. |

Every write has an entry, even one that changed nothing, such as a failed compare-and-set or an `INCR` of text: its `result` tells. A repeat
under `ONCE` has none, nor has a transaction that `WATCH` or a limit stopped, nor a command refused for its size or its number
of arguments. So carrying out the entries in order gives exactly the store's state.

The cluster file says how much is kept. The leader's settings count, and trimming goes in steps of about a 64th.

```toml
log_max_size = "10GiB"   # by the disks unless set
log_max_age  = "72h"     # older entries go too, but for the newest; no limit unless set
```

The stream's *room* is what the fullest running node would have free without it, beyond a second copy of its data and twice its headroom. Beyond 1 GiB, the default `log_max_size` takes at most an eighth of the room, and groups at most a third.
If another program fills one node's disk, groups keep what they hold for some hours. With five voters, that goes for two nodes. That holds even while another voter is down, when a full disk stops writes.
A cluster may have 1,024 groups. Their commands make no entry, and are refused in `MULTI` and scripts. A quiet prefix gets a bookmark after 30 s of other writes.
In effects, `SETRANGE` stands for a part of a string of over 1 KiB, and a list's element that came and went within the entry is called `perch:passing:…`.

Less is kept only [when the disks are full](operations.md#when-disks-fill-up) and could never hold `log_max_size`.

Starting at a position that has been trimmed is an error; `-` starts at the oldest kept.
If trimming overtakes a long reply, its remaining elements are errors. There is never a silent gap.

`perch:log` is the only stream, apart from [its prefixes](../../docs/log.md#keep-a-copy-of-a-prefix). Writing to it as a key is a `WRONGTYPE` error, and `GET` and `EXISTS` see it as absent.

## Fields of `INFO`

| `INFO perch` | |
|---|---|
| `perch_node`, `perch_region` | This node. |
| `perch_leader`, `perch_backup` | The node that orders writes, and the first to take over. Empty if there is none. The leader is also empty at a node that has heard no majority of working voters for half a second. |
| `perch_ballot` | The round of the present ballot. |
| `perch_lease_timed`, `perch_horizon_…` | See [horizons](../../docs/operations.md#horizons). `perch_horizon_reads_waited` counts the reads that have waited for them. |
| `perch_lease`, `perch_lease_lapses` | `held` or `none`, and how often the lease has lapsed. |
| `perch_warming` | 1 while the node reads its data into memory after a start. It answers meanwhile, from its disk, and the Go client prefers its neighbours. |
| `perch_backlogged` | The nodes whose disks are not keeping up, or that run but are far behind in the log. [An import](imports.md#speed) waits for them. |
| `perch_clock`, `perch_writes_stamped` | `ok` or `bad`, and how many writes this node has given a stop time: see [hot keys](clocks.md). |
| `perch_writes_announced` | How many batches had a [notice](../notices.md). |
| `perch_position` | The last position of the stream that this node has applied. |
| `perch_tick` | The latest tick that this node knows, as `LASTTICK` gives it. |
| `perch_writes` | Writes that this node has acknowledged to its own clients. |
| `perch_reads_local`, `_held`, `_forwarded`, `_refused` | Keys read: at once, after waiting for a write in flight, by way of another node or the log, or not at all. |

`INFO notifications` has `perch_subscriptions`, `perch_listeners_dropped` and `tracking_total_keys`.

If the data exceeds memory, the first `DBSIZE` walks the disk, at about 4 million keys a second. Later calls walk only what has changed, unless very much has.

## Differences from Redis

A test sends random commands, transactions and mistakes to Perch and to Redis 7.0, in both protocols, and demands equal replies
(`go test ./internal/lab/compat`). It needs Redis 7.0 on the `PATH`, and Valkey 9 for scripts, and skips without them. These are the differences, besides the limits below.

- A deadline already past when its command arrives deletes at once.
- A watch lasts for at least 2 minutes from its transaction's first `WATCH`. After that, after a `WATCH` that failed (inside `MULTI` too), or after a `FLUSHALL` even if the key was
  absent, `EXEC` replies null as if the key had changed.
- Inside `MULTI`, the commands on all keys, reads of the log, fences, and `AUTH` or `HELLO` with a password are refused, and `EXEC`
  replies `EXECABORT`. So is an `MSET` that lacks a value, which Redis would queue.
- A step of `SCAN` looks at 1,000 keys or more, whatever `COUNT` says. Its cursor works only at the node that gave it, as the Go client knows. That node keeps
  its last 4,096; any other is an error. `HSCAN` and `SSCAN` give everything in one step only up to 4 KiB.
- A score of -0 is kept as 0, and the last of 16 or more digits of a score may differ. A negative `LIMIT` offset gives nothing. There is no `IFDEQ` or `IFDNE`.
- `COMMAND DOCS` and `LATENCY` are empty. In `INFO`, `expired_keys` is missing, `avg_ttl` and `rejected_calls` are 0, and a miss is a read with a null reply.
- `SLOWLOG` keeps 128 entries, and leaves out reads that were answered at once from memory, and `XREAD BLOCK`. An edge has no `CLIENT LIST` or `KILL`.
- Where Valkey 9 and Redis 7.0 differ, Perch follows Redis: `GETEX` looks at its key before its TTL, `LSET` refuses a huge index, and a score may be hexadecimal.
- Other floats are decimal, and within the range of a 64-bit double.
- `XADD` takes no id, `MAXLEN` or other option, and [a group](../../docs/log.md#groups) is only a position that holds back trimming.
- `HELLO`, `INFO`, `COMMAND` and `CONFIG GET` describe Perch.

The same package tries go-redis, ioredis, node-redis, Debian's python3-redis, `redis-cli` and go-ycsb with their default settings.

## Limits

| | limit | beyond it |
|---|---|---|
| key | 4 KiB | An error that gives the limit. The connection stays open. |
| string, or member of a collection | 1 MiB | The same. |
| command or transaction | 4 MiB, 131,072 arguments | The same. |
| reply, other than from the log | 16 MiB | The same. A transaction then has no effect at all. |
| keys that a write or a writing transaction names | 10,000 | The same. |
| [work](#work) of a command or transaction | 64 Mi units, or 30 to 50 ms | The same. It has no effect at all. |
| keys watched by a connection | 4,096 | The same. |
| keys watched by a user, at all nodes together | 8 MiB, counting 128 bytes more for each key and 256 for each `WATCH` | The same. `EXEC`, `UNWATCH` or `DISCARD` gives its part back. A watch that has lost its connection may count until it expires. |
| pattern | 256 bytes; matching it in a hash or set counts as work | The same. |
| `ONCE` token | 64 bytes | The same. |
| channel or tracked prefix; message | 4 KiB; 1 MiB | The same. |
| prefixes tracked by a connection | 1,024 | The same. |
| names in `PUBSUB CHANNELS` | 256 KiB from each node | The same. |
| inline command | 64 KiB | A protocol error, which closes the connection, as any malformed input does. |
| commands waiting on a connection | 16 MiB; 16,384, or 131,072 if all are tagged | The connection is not read until some finish. |
| connections to a node | 10,000; fewer with a `--memory` under about 2.1 GiB, or a [limit on open files](security.md#strangers) under about 25,000 | `ERR max number of clients reached` |
| one user's connections to a node, if there are other users | seven eighths of those with one other user, and down to three quarters with many; never the places that are [kept for the others](security.md#one-user-against-another) | The same, in reply to its login. |

A client that does not read its replies may send only [so long a pipeline](../../docs/commands.md#limits). One that does, such as `redis-cli --pipe`, may send a pipeline of any length.

A blocked `XREAD` ends as if it had timed out once its connection has not been read for half a second, because too many commands wait behind it. A `SCAN`, `KEYS` or `DBSIZE`
gets `NOLEASE` if it is not done 5 s after its client closed its sending side. In both cases the node cannot otherwise tell whether the client has gone.

A node also bounds the memory of all its connections together, and gives [one user](security.md#one-user-against-another) at most three quarters of it. At either bound, commands of over 16 KiB or 1,024 arguments
get `TRYAGAIN`, a large reply that would have to wait becomes `NOLEASE` or `UNKNOWN`, and a client
that is slow to take one is disconnected. A connection may then have only 16 KiB waiting, which is about 25 small commands, or two scans or reads of the log. Beyond that, tagged writes get `TRYAGAIN`
and tagged reads that would wait get `NOLEASE`; with untagged commands waiting, it is not read. In an [overload](guarantees.md#overload), reads of more than 16 KiB may get `TRYAGAIN`.

### Work

Every node runs every write, one at a time. So each command is charged for what it does, and is
stopped at 64 Mi units. The charge depends only on the command and its keys' values, so all nodes stop the same commands.

| | units | so the limit is about |
|---|---|---|
| a key that a write names and changes | 1,800 | |
| a byte read | 1 | 60 reads of 1 MiB in a transaction |
| a byte written | 4, and 2 more if it came in the command | 10 `APPEND`s to 1 MiB |
| a byte of reply | 2 | |
| a field or member passed over, or replied | 24 to 40 | |
| a step of matching a pattern | 8 | 8 million steps |
| `FLUSHALL` | 32 Mi | |

`DEL`, `EXISTS`, `TYPE`, `TTL`, `MSET` and a `SET` without `GET` or `IFEQ` pay nothing for the size of the old value. `EXPIRE` does, since it stores the value again.
A [large collection](../../docs/commands.md#large-collections) is charged for the pages that a command touches, so thousands of scattered members at once can pass the limit.
A read pays about 1,100 more for each key if it goes to another node or through the log. With over about 45,000 keys it then gets `NOLEASE`, though a node that responds for them would answer it.

A command is **costly** if its work is far more than its size explains, as with one `APPEND` to a large value. Plain writes are not costly, whatever
their size. The node that takes a command estimates its work from the present sizes of its keys, and allows each user only so much costly work:

- At each node, 256 Mi units in flight, or less with a `--memory` under 2.4 GiB (about 110 Mi at 1 GiB). That is about 30 `APPEND`s to 1 MiB.
- In the whole cluster, 1 Gi units a second. That is about 150 `APPEND`s to 1 MiB. Commands of over 8 Mi count double.

While the node's disk is not keeping up, a heavy user has no room for changes to values of over about 500 kB.
While the log brings over 8 MiB a second and the disk of any node with a lease is not keeping up, a heavy user's writes of 4 KiB or more wait too, unless they come one at a time.
If a light user, with under a quarter of the heaviest load, has written in the last minute, that holds from 1 MiB a second, and for all of a heavy user's writes. A disk that is slower still, or has saved nothing for 5 s, counts as broken and is not waited for.

A write of 4,000 keys or more is charged for the time that it really takes, so a node that is short of processors admits fewer. A user's first such write goes alone.

No write passes another in the log, so these wait at the node that took them, and later writes of their connection wait too:

- Commands that are estimated at half a millisecond or more go with gaps of twice that time.
- Each user's writes to keys that are only on disk go at the rate of the disks.
- While the data exceeds some leased node's memory, a write that reads over 64 keys first has all nodes load them. That costs one more write's time, and up to 900 ms of loading.
- A write of 512 KiB or more is first sent to the voters. That costs a round trip to the farthest, and 2 s at most. Beyond 4 MiB of them in 8 s, a node logs them at once.

A costly command that does not fit waits for up to 1 s, and so do the commands behind it on its connection. After that they get
`TRYAGAIN … this user has too much work in flight`. The same applies to reads that go to another node or through the log, which then get `NOLEASE`.
In a cluster without users, all clients share one such allowance, but cheap commands on other connections still pass.

The estimate goes into the log with the command, along with something to spare: 64 Mi units divided by the number of commands that the user has in flight at that node.
If writes through *another* node enlarge its keys by more than that meanwhile, and its user has [no account left](../bugs/pipelined-script-fails-on-an-idle-cluster.md) to cover that, the command is [deferred](../deferred-commands.md), and its node sends it again.
A read that went through the log gets `NOLEASE` instead.

### The memory for tokens

Every node keeps every `ONCE` token for about 160 s. The limit is the same on all, and comes from the node with the least `--memory`: a twentieth of that, plus a sixth
of it or 512 MiB, whichever is less. It follows a change of `--memory` within a few seconds, but tokens that are already kept stay until they expire.
A node that has no room for those looks the oldest up on its disk meanwhile.

- Seven eighths are for tokens. A token costs 31 bytes and its reply, whatever its length. A session costs 256 bytes, and each of its writes 62 and twice its reply until the floor passes it.
- One eighth is for replies of over 24 bytes, or for a transaction 24 more for each key, up to 256. Below a session's floor, such a reply still counts a quarter of its size. If there is no room, a write that changes a key borrows from the tokens' part, or else gets `OOM` and has no effect. At feature level 0, or if it changes nothing, it still runs and its client gets the reply. Only a repeat gets `REPLYLOST` in its place, or if it was an error, the start of that.
- In each part, a user may hold four times what is left free. So one user can take 80% and no more. Another then has 16% at once, and up to 44% as the first one's tokens expire.
  Several users who all fill their shares leave less, but an eighth of each part is kept for the users in equal floors, whatever the others do. A cluster without users has all of it.

| least `--memory` | for tokens | one user's `ONCE token SET`s a second, by arithmetic |
|---|---|---|
| 1 GiB | 222 MiB | 27,000 |
| 12 GiB, the default on a machine of 16 | 1.1 GiB | 136,000 |
| 24 GiB | 1.7 GiB | 211,000 |
| 36 GiB | 2.3 GiB | 285,000 |

A burst may go beyond that rate, as long as the average over 160 s does not. Sessions have no such limit.
