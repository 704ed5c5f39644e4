# Held keys: fetched values belong to their request

## The problem

A [fact](facts.md) went into the table, and nothing kept it there. Progress rested on a cache. Five bugs came of that:
[a collapse](bugs/burst-of-mgets-leaves-a-keeper-collapsed.md), [a refused `MGET`](bugs/far-mget-is-refused-though-keepers-answer.md), [refused reads](bugs/shares-refuse-pipelined-reads-among-ttls.md) and [writes](bugs/deleted-keys-stall-writes-without-a-near-keeper.md) among deleted keys, and pipelines that took a round trip for each large value.

## Where a value is kept

| option | |
|---|---|
| A copy in the request | It goes stale, unless every write looks for the requests that have its key. |
| A map beside the table, which writes update | A second place where a right answer rests, and a second look on each miss. |
| **An ordinary entry, which eviction passes over** | Chosen. `table.Hold` only withholds evictions, so it can make nothing stale. Reads pay nothing, and a write one comparison while its shard has no hold. |

Each shard counts the holds on a fingerprint, and the size of its entry. A key that has yet to come counts as the usual size of those that lately have.
That was at first an average over holds. A tester showed that a few `GET`s of one large value then made every `MGET` of small keys seem to need all the room.

## Who may hold, and who waits

The first design had one budget, for which every read waited. On paper it failed twice. A pipeline behind a slow write, or a client that reads no replies, would take the budget and hold up all others. And a connection's first read could wait for the room that its later ones had.
So there are two kinds.

| | who has one | if there is no room |
|---|---|---|
| a plain hold | Each pending read, and each write that waits at its origin, at a node with a share | It goes without, as before. A read of over 32 keys also fetches nothing yet. |
| a firm hold | A read that has missed a foreign key in a builder. Its connection is running it, so it is never idle. | It waits for 2 s, with nothing held, and is refused. |

Plain holds are welcome up to a quarter of the table, and give way beyond a half. Firm ones reserve their bytes from a room of the size of the clients' buffers, of which one user may have three quarters.

## Large values

A keeper first sends only the head of a value over 64 KiB, and a head does not say the size. So a read fetches whole values from where it has stopped: two at first, and then about 2 MiB a round.
An `MGET` of 150 values of 70 kB takes nine round trips. One that passes the limit on replies fetches at most one round in vain.

A round at first took only the keys after the missed one, and a read had 16 rounds. A tester's script that read its keys backwards so gained one value in each, and was always refused.
A round now goes on with the earlier keys. A read gives up only if it misses the same key again and again, or after 10 s. Beyond 64 MiB it guesses no more.

The same tester narrowed a far link to 30 Mbit a second. Eight values of 1 MB then outlasted a fetch's time-out, and the read was refused, where one at a time had worked. To go on while each round brought some value was not enough, and nor was a limit that halved after a late round. The link stayed full of the first round's late values, and of second copies from other keepers.
So rounds went from 8 MiB to 2, and have one value each after a late one.

## What is left

- A read that goes through the log has only a plain hold, and fetches whole values even if it needs only heads.
- A read's values must now fit in the table together, or in 96 MiB beyond half of it. A command can read 64 MiB.
- A script that misses a key starts again once that has come. It has all its declared keys from then on.
- No Go test has the narrow link, since simulated networks have no bandwidth.
- A node of 256 MiB under large `MGET`s and clients that read nothing peaked at 291 MiB, against 242 before. That was with rounds of 8 MiB.
