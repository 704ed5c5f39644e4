# Moving in from Redis

**Problem.** `perch import` took only files of plain keys. A team with a running Redis had to write its own copier for hashes, sets and lifetimes.

| option | for | against |
|---|---|---|
| Pose as a replica, and parse the dump that Redis sends | One instant, and later writes follow. | Hosted services forbid it. The format changes with each version, and differs between Redis and Valkey. |
| `DUMP` each key | Each key is of one instant. | The same format, and a large key stops the source while it is dumped. |
| **`SCAN`, and read each key by ordinary commands** | Any version and service. The same code reads Perch, which gives the comparison. | Not of one instant. Writes must stop before the last run. |

Only the last was built. A dump file gets a message that says to start a Redis on it.

- Writes go through the Go client, so each applies once through a takeover. They are [fenced](bugs/redis-import-rerun-is-undone-by-first-run.md), and [replace a key in one step](bugs/failed-import-destroys-what-perch-had.md). So a key that a scan gives twice is simply written twice.
- Each read [checks that the same process answers](bugs/import-skips-keys-when-source-restarts.md), and [keeps to a budget of bytes](bugs/import-evicts-keys-from-its-source.md).
- Lifetimes come from `PTTL`, and [are sent as lifetimes](bugs/import-with-a-slow-clock-drops-keys.md). The comparison allows 5 s.
- Redis 7.0 and Valkey 9 spell a score differently, so scores are parsed before they are compared.
- A key that is deleted from the source between two runs stays in Perch. `--compare` names it. Deleting it was rejected: Perch may hold keys from another source.

**Figures,** one run each. Valkey 9, five regions of `kestrel` and the import all shared two cores of a busy machine. The source had 300,000 strings, 30,000 small hashes, and a sorted set of 100,000 members.
With a collection's parts written one after another, the copy took 50 s. With 16 in flight, it took 40 s, and the two cores were full. The comparison took 20 to 23 s.
A list's parts still go in turn, 2,000 members to a round trip.
