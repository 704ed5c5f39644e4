# Reads and writes where no node is whole

While [only readers had shares](shares-operations.md), whatever a node could not do fell back on a voter with every key. With [voters that have shares](shares-for-voters.md) there is none, and the leader lacks keys too.
Inputs, watches, scripts, pops, large collections and `FLUSHALL` needed no change. This page has what did, and the traps that were still open. [Latency and growth](runs/shares-growth.md) are apart.

## A lost share

Say that every keeper of one share is down, and a majority of the voters is up.

| what went wrong | options | chosen |
|---|---|---|
| Its due keys headed the common index of deadlines. The leader logged their chores for ever, and the brake slowed every write with a lifetime. | Give the chore no input, and trust the index; an index for each share; pass over them | **Pass over them.** The first release left stale entries, so to trust the index could delete a live key. A second index is a change of format. |
| The patrol logged a chore for each of its large collections, four times a second. | | The same. |
| Its writes waited a second to be refused, each with one of a pool's connections. | | They are refused at once. One with a token still goes through the log, since it may be a repeat. |

A bin is *lost* if no node that this one hears, and that has joined, stores it. That is a guess, and decides only what is proposed. When it changes, searches go back for all that they have passed.

**One right answer did rest on the searches.** The leader sets the closed time back only if no closed key is left, and judged that by where its search had got to. A key that was passed over would have come back to life. It now counts those too.

Our first test passed without the fix. Its keys had been written after the switch, so the window had them, and the chores needed no keeper.

## A full share

A replica is as full as its fullest node. Shares fill together, unless disks differ or a user aims at one. So while a full disk still has half of its headroom, writes to the other shares go on, at the pace of a full cluster.
They add to the stream and to pages on that disk too. Once it is lower, all are refused.

## Large values

A read of a value over 64 KiB used to be forwarded to a node with all its keys. Then a builder fetched each value in turn, as it would read the disk ([the read now does so itself](held-keys.md)), and a read of a header uses the head that a keeper has sent. Forwarding by bins is gone.

Nine nodes of 256 MiB shared 32 quiet cores, and held 200 values of 1 MB. Each figure is one run of 3 s, from Python, which checked the start of each value.

| commands answered at a reader | whole | f1abfd6c, with two shares and whole voters | now, with three shares and no whole node |
|---|---|---|---|
| `MGET` of 15, one client | 33 | 7 | 23 |
| six clients | 33 | 12, and 9 refused | 29 |
| `EXISTS` of all 200, six clients | 15,272 | 6,296 | 14,557 |

**The last resort is still poor.** If no node has a lease, the read goes through the log, and all its values must be in its own node's memory at once. On starved cores, all 18 such reads were refused.

## The window's turnover starved far writes

An input lasts for about one half of the window. In the simulator on `kestrel`, with halves of 4 MiB, 400 writers of 16 KiB sat beside the leader. Far writes were deferred on every try: in 3 s, 37 failed, and the stall was the whole run.
The existing bound covered only costly commands, such as `SETRANGE`, and not plain large writes. One small reader among large nodes is enough to get there, since it shrinks the window for all.

| option | |
|---|---|
| Drop a half only once it is old enough | Memory is then unbounded. |
| A fixed part of a half for each origin | With 30 members that is 4 MB, which binds at the target's rate if few nodes take writes. |
| **Scale each origin's bytes in flight by how long the last half lasted** | Chosen. It does nothing while a half lasts for six writes' times, and settles at three. |

No write then lacked an input, and the slowest far one took 273 ms. The heavy writers got 8 MB a second, against 27 before. That is the price: at most a half in three writes' times, or about 250 MB a second on `kestrel` with large nodes.

## The other traps

**A wrong input is noticed, and not prevented.** Without a whole voter these are left: page checksums; the mark's digest, which voids the inputs of a node with other results; the comparison by two keepers of the key; and the audit, in which replicas outvote the keeper.
In the test, one altered counter spreads by an `INCR`. The alert comes, both values are in the file, the keeper is outvoted, and its other altered key is mended by the rebuild.

| to prevent it | why not |
|---|---|
| Keepers judge an input when they receive its slot | Their verdict would have to enter the log before the slot ran, which is a second round for every write. |
| The origin asks two keepers | With one copy in a region the second is abroad. With two it could be done in one hop, but every entry of the table would have to say whether it had been confirmed. Not built: [the argument](bugs/an-altered-input-spreads.md). |

So one flipped bit in memory, or one edited folder, can still change one key everywhere. No disk's damage can.

**The bins' seed stays in `INFO`.** Clients route by it, and a user without it could tell bins apart by the time of a read. What a user gains is to fill one share sooner than all, and that now refuses less than filling all would.

**Old values show nowhere.** `SLOWLOG`, errors, the stream, `INFO`, the status and the nodes' logs were searched after writes that had read a secret, and failed. The log, its backups and the file of contradictions have them.

## A second reading of two fixes

Both are sound, by reading alone.

- 15111991: `resumedBy` is one number for all connections. Another connection's late resumption can so turn a refusal into `UNKNOWN`, which is safe. A held resumption cannot time out before it has its number.
- e694ca5f: after a peer has gone back to an earlier release, the answering end may still send it the replies that were under way. That ends within a read's time-out.
