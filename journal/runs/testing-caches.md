# Trying to get a stale read from a cache

Someone who wrote none of R25 read its code, and then attacked it on real processes, from df84dbc to 811d4cb. **No read was stale or wrong.**
Five other faults turned up, and are mended. Figures are single runs on four busy cores, unless they say otherwise.

## How answers were checked
Each writer counts upward in one kind of key. A read must show at least what was acknowledged, published, or shown to any reader before it began,
and what came earlier in its pipeline. Each acknowledgement is followed at once by reads from all Go clients' caches and all edges.

- **Writes:** `SET`, `MSET`, `APPEND`, `DEL`, both keys of `RENAME`, `COPY`, `SMOVE`, the seven `STORE` commands, `LMOVE`, `LMPOP`, a woken `BLMOVE`, `MULTI` with `PUBLISH`,
  expiry, `GETEX`, `ZADD`, scripts with a second or an undeclared key, a hash of 3,000 fields, and `FLUSHALL`.
- **Readers:** edges by lone commands, pipelines and `TAGGED`, in RESP2 and RESP3. Go clients of both versions shared 1 MiB, with clocks 8.3% slow. Half were behind a proxy that stalled for up to 90 ms.
- **Faults:** nodes were frozen, cut off, deafened, killed, stopped, emptied and fed late. Leaders were frozen and moved, and ranges pinned. Edges were slewed, frozen, cut off and killed.

| runs | reads checked |
|---|---|
| as shipped, with clock bounds of 1 and 50 ms | 3.0 million |
| notices forced on, and each region pinned | 1.3 million |
| lending forced on, so that receipts must wait; some with no distance, two parents, or `-race` | 3.5 million |

In most runs the Go clients hit a third to two thirds of the time, and the edges a tenth to a quarter. One run with ten nodes was starved, and hit under 5%.

The check catches planted faults. With no receipt withheld, 39,569 reads were stale in 8 s. With notices that took no key back, 455 were in 25 s.
The first shows only without distance: with round trips of 90 to 170 ms we saw none. So a run on `kestrel` says little about that guard.

## What else held
- Keys read after 100 MB or more of other writes to nodes with 256 MiB, and then rewritten. A parent that installed a snapshot while it ran.
- No user got another's entry, also across `AUTH` and `RESET` in one pipeline. Hits ended 12 to 15 ms after a reload took a right, and 37 to 44 ms after it took the user.
- 29 odd commands, with empty, huge or mistyped keys, got the node's own replies. Bad values of `--cache` got a clear error.
- One user's flood of about 300,000 renewals a second moved the median write from 211 to 223 ms, and made one receipt wait.

## What broke
1. **Caches slowed writes after a move of the leader.** `TestR25CachesDelayNoWrite/skewed` failed at seed 14, and was right. Plain reads in the same seed had no such cost.
   See rule 6 in [sub-leases.md](../sub-leases.md). The test is unchanged, and passes 80 seeds. In seed 12 three receipts still wait at the move (364 ms against 342).
2. **The planner could not see which keys hit.** It counted hits for keys that were lent of late, so quiet keys that always hit seemed unread. Every 32 s a region lost a range that had
   half its reads. Those then took 115 ms for 1.5 s, and its cache was emptied. Each renewal now names a key drawn from its hits. The same load then had no slow read in 100 s. A hit costs 1 to 5 ns more.
3. **One pause could end all hits for good.** See "A flood of misses" in [cache.md](../cache.md).
4. **A prefetch read past its entry,** into bytes that a fill was writing. No answer used them, but a program with the client could fail under `-race`.
5. **An edge copied each pipelined reply just to learn that it was cached.** Beside 100 clients that asked for a 1 MB value behind a miss, another user's read took up to 1,407 ms. Now it took 24.

## Left as it is
- A roster change that takes any range from a node empties all its caches, even if none has a key there. While the planner settled, that happened 11 times in a minute.
- With 100 clients that never read their 1 MB replies, an edge with `--cache 32MiB --buffers 64MiB` peaked at 400 to 535 MiB. Without a cache it peaked at 268.

## Second reading of two tests
- `sim/unnoticed.go` excuses a hit for a clock fault that one of its parents cannot notice. A node's own read has no parents, so it is judged as before.
  A hit gets its parent's excuse. An `MGET` from two parents gets the larger for all its keys, which is a little loose.
- `TestR25CachesDelayNoWrite` holds a trial whose leader moves to the floor plus 35 ms. That is weaker than its usual 3 ms, and would miss a cost like that of seed 14.
  It still demands that no receipt waits. The test is new, so no old limit was loosened. A control run of the same seed would be a better yardstick.

## Not tried
TLS, time daemons, stepped wall clocks, a suspended machine, changes of members, `perch recover`, 20 or more members, and `CLIENT TRACKING` beside the cache.
