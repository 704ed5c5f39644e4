# Following a prefix of the log

**Problem.** Only a user who might read everything could follow the log, and a consumer of bans had to take every other write too. At 4277865, feeding 2,000 followers took other clients' read p99 from 2 ms to over 370.

**The form.** `XREAD … STREAMS perch:log:ban: ID` gives the entries that changed a key under `ban:`. An option such as `PREFIX ban:` was rejected, since stock clients' `XRead` calls could not send it.
Ids are the log's positions, so a consumer can go on at any node. `XRANGE` and `XLEN` are refused for a prefix: a complete answer could need a walk of the whole log.

**What a follower sees.** Every entry has `keys`, the changed keys under the prefix. It has `command` and `result` only if the command named no other key, and was no script or transaction.
Cutting an `MSET` or an `EXEC` down to the prefix was rejected. It would need a rule for each command, and `SMOVE` or `RENAME` has no such part. The follower read those keys instead, until entries had [effects](effects.md).

**Bookmarks.** A follower of a quiet prefix keeps an old id, which is at last trimmed although it has missed nothing. So a read that has passed over 65,536 entries, 16 MiB, or a quarter of a trimmed log gives an entry with no keys.
That also bounds one read's work. We first thought of giving one in place of every empty reply, but a consumer that reads until it gets nothing would then spin.

**The cost of many followers.**

| cause | mend |
|---|---|
| Each follower would read every entry. By arithmetic, 2,000 at 25,000 writes a second would read 5 GB a second. | One goroutine reads new entries, and notes positions for each followed prefix (`data/feed`). It reads the saved stream. The hub of notifications already sees changed keys, but may drop them under load, and a follower must never skip one. |
| Each read put a barrier of its own in the log. With 2,000 followers of the whole log, reads were refused for too many writes in flight. We had not expected that. | Beyond 32 in flight for a user, reads share the next one. |
| Pages of entries were built on any number of processors, 10 ms at a time. | They take the scans' short turns, on a quarter of the processors. |

**Figures** for 2fa5e69, from two runs of `go test ./internal/lab/compat -run XXX -bench Followers -benchtime 8x`. One node of `kestrel` had 2,000 followers and 2,000 writes a second, on 32 otherwise idle cores.

| the followers follow | entries delivered a second | another client's read p99, ms |
|---|---|---|
| nothing | 0 | 1.5, 1.5 |
| a prefix each | 1,950 | 2.3, 1.8 |
| the whole log | 3.9 million | 8.0, 7.9 |

Followers of the whole log still each build their own pages. Sharing those was not tried.

**The user in each entry** is the 32 bits that the log already had for fairness. The node that answers turns them into a name, so a removed user shows as a number. The hash of the stream does not cover it.
