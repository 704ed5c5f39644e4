# Testing large collections, prefixes of the log, and operations

Someone who wrote none of them ran these on real processes, with builds from 6257ca0 to 7fe320c. The load was light: Python clients, on four cores of a busy machine.

## What broke

| find | mend |
|---|---|
| **Lost data.** `perch import --from` with the address of the cluster's own edge cut a list and a set of 10,000 members to 2,000, and counted them as copied. It deletes a collection after reading its first page. An edge listens on Redis's port by default, so a second run after moving in would do that. | A source whose `HELLO` says `perch` is refused, for `--compare` too. That also ends copying from another cluster, which a backup does. |
| A follower of a prefix saw `SPOP key 500` with an empty result, so it could not keep its copy. | It gets the entry's `effects`. |
| `--compare` said that a list of 10 KB elements differed, since 2,000 of them pass the limit on a reply. | It halves the page until that fits. |
| `--compare` said that a sorted set with a score of minus zero differed. | The sign is dropped. |
| A key called `perch:log` in the source stopped every copy. | It is named, and passed over. |
| A cluster file with a byte order mark got "invalid character U+00EF". | The mark is skipped. |

## What held

- **Collections beside Valkey 9.** Three nodes ran 2,868 random commands, transactions and scripts, some of which failed halfway or never ended. Nodes were killed, emptied, and all killed at once. Replies and data matched, on each node and after a restore. Errors' texts were not compared.
  The first run differed on `LSET` with indexes of 2³² and more, where Valkey said `OK` and Perch "out of range". The second left those out.
- **Freeing.** 70,000 reads overlapped `RENAME`, `COPY`, `SET` and `DEL` of a sorted set, and none was torn or stale. A list of 400,000 was whole after snapshots, a backup and a `FLUSHALL` that each followed its replacement.
- **An edge's cache** gave 7,978 hits on large sorted sets among 130 changes, and each reply matched a node's.
- **A folder and a backup of 4277865** opened whole. Sets of up to 250,000 members became trees, in up to 0.8 s each.
- **Pops.** Thirty consumers at five edges took 5,514 elements once each, with no error, while nodes were killed, paused, stopped and cut off.
- **Followers.** Five of them saw the same 7,352 entries in that run. With a log of 16 MiB and emptied nodes, one at an edge missed nothing. Those tied to a stopped node got the error for a trim, and no silent gap.
- **Rights and pages' keys.** 42 commands were refused alone, in `MULTI` and in scripts. No follower saw another prefix's key or value. Extreme counts crashed nothing. A limited user saw and killed only its own.
- **Five nodes with TLS and users,** with no distance. Thirteen bad files changed nothing at a `SIGHUP`. A password, the certificates and the authority were replaced, and each node was restarted. None of 13,397 writes through an edge failed.
- **Packages.** Their sums are right, and the `.deb`'s binary ran a cluster.

One guess was wrong: a key that was still there 100 ms after its deadline looked like a stale read. Expiry goes through the log, and may take a second.

## Left as it is

If Perch refuses a part of a collection, the import deletes the key. So what Perch had under that name is gone too. The key is named.

## Not tried

A real raise of the feature level, since this release has only level 0. An import under load or by TLS. The image, the chart and systemd. Collections beyond memory. Notifications about pages' keys.

## Changed tests

| test | verdict |
|---|---|
| `TestOneLogHasOneResult` | As strict: it keeps its seeds and steps, and adds 40 seeds. Its replayer has also lost the step that called `NeedsDisk` and `Load`, which was not judged here. |
| `TestNoCommandEscapesTheAccount` | As strict: old commands keep their keys and counts. |
| `TestAnEntryHasTheKeysThatItChanged`, `TestWhatCannotBeJudgedIsNoPass` | As strict. |
| `history.Consumer.Compare` | It no longer checks the order of a hash's or a set's members, which large ones do not keep. |
| the store's `crasher.Link` | As strict: it only takes a lock. |
