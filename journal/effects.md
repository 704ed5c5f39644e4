# Effects in a prefix's feed

**Problem.** For a script or a transaction, `perch:log:PREFIX` named the changed keys and no more. The manual told a follower to read them again, and those reads showed later writes too. Under atomic transfers, such a copy held a state that never existed after 7 of 48 batches.

## Where effects come from

| option | why not |
|---|---|
| Cut each command down to the prefix | `RENAME`, `SMOVE` and `ZUNIONSTORE` have no such part, and the follower must still model Redis. |
| Replay at the reader | It needs the old values, which a node with a share lacks. |
| Save each changed key's whole record | An `HINCRBY` would add up to 4 KiB, and a large collection has no one record. |
| Show the log's inputs (R34) | They are old values of any prefix. |
| **Note each edit as it happens** | Chosen. It uses only what the command has in hand, so it is the same on every node. |

The applier only appends. A string that is among the command's words is saved as a reference to that word. `SET k v`, `HSET`, `SADD`, `LPUSH` and `RPUSH` are their own effects, and take no notes. The reader does the rest.

**Why net effects.** A script may run `ZUNIONSTORE top 1 secret`, and then cut `top` to ten members. The edits in order would show all of `secret`. So the reader gives each name once, and a removal only of what was there before.
A list's elements have no names. One splice by index would have been the simplest effect, but no Redis has that command. So a list's edits stay in order, and the reader follows each new element through them. One that does not survive gets a stand-in.

**Closed time.** A key is absent to reads before its `EXPIRED`, and keys with one deadline vanish together. Each record has the closed time, so that a copy can do the same.

**`RENAME` of a large collection** was the one write that did not touch its members. It now lists them, and is billed and loaded ahead like `COPY`. Leaving that uncharged would have let a pipeline of short commands stall every applier. The listings of one command have a limit of their own, half of that on work, and [beyond that it lists none](bugs/a-huge-rename-has-no-members-in-the-feed.md).

## Costs

Instructions for each write in `kv.BenchmarkEffects`, counted by cachegrind since the machine was busy. The state is the tests' map, in batches of 250.

| write | before (d828c74c9) | with effects | bytes in the stream, before and after |
|---|---|---|---|
| `SET` of 100 bytes | 4,595 | 4,724 | 114, 114 |
| `SET … PXAT` | 6,297 | 6,950 | 124, 129 |
| `INCR` | 5,138 | 5,672 | 21, 27 |
| `HINCRBY` among 50 fields | 13,515 | 14,229 | 30, 40 |
| `ZINCRBY` | 7,888 | 8,598 | 28, 42 |
| `EXEC` of an `HINCRBY` and a `SET` | 24,740 | 26,145 | 168, 181 |

A first version compared a small hash's old and new records as it was saved, which needed only one hook. That took `HINCRBY` to 18,527. The merge now notes the items that it meets anyway.

## A follower could not keep up

A read of a prefix gave at most 1,024 entries, and each read passes a barrier through the log. We had not thought of that until `examples/mirror` ran through an edge, beside `perch bench --writes 25000`, with three regions 130 ms apart on four cores. One run of each:

| a read gives | the mirror takes, a second | its lag after 25 s |
|---|---|---|
| 1,024 entries | 3,800 | 540,000 entries, and rising |
| a reply of up to 16 MiB | all 26,000 | about 30,000 entries |

## Groups, and how much is kept

- `XGROUP` has no entry. A follower of the whole log would otherwise find one after each of its own `SETID`s.
- A trim carries two positions, and meets the groups as it is applied. If only the leader looked at them, a trim on its way would pass a group that had just been created.
- A larger fixed default could fill small disks, and the leader's own disk says nothing of a reader's. So each node's survey has its spare space. The room counts the stream's own size, so that the limit does not fall as the stream grows.
- The first version grew to an eighth of the room whatever the data, and gave way to any one disk. [A test](runs/testing-feed-and-export.md#the-size-of-the-stream) changed both.

## Entering at a time

Redis's ids are milliseconds, but a position reaches such numbers after 75 days at 275,000 writes a second. So a time is written `@T`.
Times need not rise, and a bisection over them could skip entries. Each record has the latest time before it, which does rise. That is set back with the clocks, or one wrong date would spoil every later search.

## The proof

`kv.TestEffectsAloneKeepAMirror` runs random logs on a whole machine, and on one that may read no spread key. Followers of ten prefixes build plain maps from the second's effects, and must equal the first's reads at every position. Each added word must be in its key afterwards, and each removed one before. It passed 400 seeds. `compat.TestTheMirrorHoldsOnlyStatesThatTheLogHad` kills the example and each node in turn.
