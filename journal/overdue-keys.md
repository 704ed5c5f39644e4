# Overdue keys

From feature level 4, [closed time](closed-time.md) ends keys, and this design is only the way for a key that no closing ends. The sharing of entries and the times of queued reads have gone.

## The problem
Only the leader's chore ended keys, every 250 ms. So [a key was read after its time](bugs/expired-key-is-read.md), and [scripts had another clock than keys](bugs/script-sees-key-expire-before-its-time.md).

## The design
All of it but the part for caches applies from feature level 1. The code is in `kv/clock.go`, `kv/overdue.go` and `lending/expiry.go`.

- The state has one clock: the newest date that any write's origin has vouched for. A chore sets it back once it is 3 s ahead of the voters' clocks. At level 1, [so does a date over 60 s behind](bugs/late-write-sets-time-back.md).
- A write first ends its overdue keys, by the same code and with the same `EXPIRED` entry as the chore. A watched key that is overdue stops its transaction.
- A read that meets an overdue key goes through the log, marks its keys, and ends them. It is refused after 2 s. `KEYS` and `SCAN` send such a read, and start again.
- From level 2, a `WATCH` does the same. So does a read between two writes whose node has not foreseen the key, by being [deferred](deferred-commands.md).
- On [full disks](bugs/full-disks-refuse-reads-of-expired-keys.md), such a read marks its keys and moves the clock, but ends none.
- The [reads in a connection's queue](bugs/expiring-keys-stall-a-connections-reads.md) end their keys together, and [those of a hot key](bugs/hot-keys-expiry-refuses-reads.md) share one entry.
- A [read that has waited](bugs/queued-read-mixes-two-times.md) also goes by the clock of the state that it shows. So does [only the first try of a scan](bugs/scan-lists-a-key-that-fell-due-meanwhile.md). A [watched key that stops a transaction](bugs/watched-key-outlives-the-exec-that-it-stopped.md) is ended before the reply.
- A node takes a lent key back with the last sub-lease that might outlast it. Caches know nothing of this, so older ones get it too.

## Options
| question | chosen | the other choices |
|---|---|---|
| May a read hide a key by its node's clock? | No. | A `PERSIST` on its way would bring the key back. |
| May a read in the log hide it by the state's clock, and mark nothing? | No. | A node with a slower clock, which has not applied that slot, would show it afterwards. |
| Which reads in the log mark their keys? | Those whose origin sees an overdue key. Any other is sent again if it meets one. | If all did, a node without a lease would hold up every other node's reads of the keys that it asks for. |
| By which time is a key overdue? | The node's own, unless the voters' may be over 125 ms earlier. Lifetimes count from a date that is at most 125 ms early, so wrong clocks still cost 250 ms at most. | The chore's time has surely passed, but lags by half a round trip and up to 45 ms more. |
| How do caches learn of deadlines? | The node keeps them, at about 48 bytes a key. | Not lending such keys would stop the caching of sessions. A deadline in the loan would break older caches. |

## What the first draft got wrong
A script's undeclared key was ended by a `DEL` among its effects. The simulator's checker failed 12 seeds of 60, since the script's result no longer followed from the entries before it.
The script now finds such a key absent, and an `EXPIRED` entry is put before its own.

## Cost
In the state machine alone, a `SET` took about 6% longer than before, and one with `EX` 15%, since it looks at the old header twice. A `GET` took 53 to 61 ns, where it took 50.
Those are the best of 24 short runs on a busy machine, so they are rough. They leave out the reading of the clock that a `GET` of a key with a TTL now needs.

## What remains
- `DBSIZE` counts a key until it is ended, as in Redis.
- A command is judged by when its node took it, or by the state's clock if that is later. So one that has waited behind others may see a key that fell due meanwhile, if nothing has been written since. A read also goes by [any time that its connection was told](bugs/queued-read-shows-a-key-past-its-deadline.md) before it started. [A write is dated again](bugs/queued-write-sees-a-key-past-its-deadline.md) when it leaves for the log.
- Below feature level 2, a read between two writes of one pipeline [can show an overdue key](bugs/pipelined-read-shows-an-overdue-key.md).
- A node whose time is in doubt ends keys by the state's clock alone, and [refuses those that seem overdue](bugs/woken-node-revives-expired-keys.md). Below feature level 3, it [misses those that it has not applied](bugs/woken-node-revives-a-key-it-has-not-applied.md).
