# Testing notifications

A short, independent test of [notifications](../notifications.md), on five real processes and edges, on three cores of a busy machine.
It ran just before the commit that adds this page, and its fault run again with that commit's fixes.

## What broke

| find | cause | now |
|---|---|---|
| One connection had 30,000 patterns, and one script published 3,000 messages. Another client's invalidation had not come after 25 s. | 90 million steps in the hub's turn. A dropped listener needs that turn to leave. By `__key` patterns, a user needs no rights for this. | 0.74 s. See `notify/overlap.go`. |
| `PUBSUB CHANNELS` failed for a user with one channel, because others had 20,000. The error also told of names that it may not read. | Rights were applied after the bound on an answer. | Each node applies them first. |
| An edge held all of one command's messages, once for each pattern, without a bound. | They wait for their mark outside the session's queue. | The subscriber is closed at 32 MiB. |

The last two were found by reading, and shown by unit tests. A fixed limit on patterns with one start was not built, since nested starts get around it.

## What held

- Four subscribers and four caches of 300 keys, at nodes and edges, through a pause of 14 s, a cut, a short pause and a crash, with keys expiring. No gap, repeat or reordering,
  no stale read after a message, and no stale key after any fault. The load was light: 656 messages and 110 reads after them in the first run.
- About 75 cases beside Valkey 9, directly and by an edge. A script or transaction that is undone sends nothing, and a repeat under `ONCE` sends one message.
- redis-py's pubsub, with health checks, got 5,000 messages and an expiry in order, directly and by an edge.

## Mended later

A subscriber that came back to an edge whose only node was far behind heard old messages as new: 1,260 of 1,864 in all, where a direct one heard no more.
A feed took its first position before the node had proved itself current, and resumed from that after `NOLEASE`. It now resumes only a subscription that a node has taken.
`TestAFeedResumesOnlyASubscriptionThatANodeHasTaken` fails without that. The run on real processes was not repeated.

## Not mended

- A script may read keys under `bull:` or `asynq:` that it does not declare. By the code those are not tracked, so a cached reply stays stale.
- Thousands of connections with up to four patterns each are not counted as overlaps. Nor does an edge bound the unmarked messages of all its feeds together.
- At a node, commands pipelined behind a write and a `SUBSCRIBE` are taken as if there were no subscription yet. In RESP2 they run where Valkey refuses them, and `PUBLISH` does not count it.
- `SMOVE` to a new key raises `new` before `srem`. Valkey raises it after.

## The change of judge in 92529cd

It is sound. A read is backdated only where the true clocks broke their promise, by that excess, as in the audit. Every other read is judged as before. No seed, limit or workload changed.

## Not tried

**A snapshot is still not shown on real processes.** Pauses over 72 to 259 MB of writes gave no sign of one, and the node closed its subscriber as out of touch instead.

ioredis, node-redis's cache, go-redis; rights and eviction from the tracking table on real processes; a comparison of the nodes' data.
