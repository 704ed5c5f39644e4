# The log and state on disk

## The problem
A vote waits for the log's sync, so nothing else should. The state takes up to 100,000 random writes a second, must
answer within 10 s of a restart, and must be replaceable by a snapshot in one step.

## What was chosen
- **Two Pebble databases.** The log is written in key order and trimmed by dropping files. The state's compactions
  cannot stall the log's write buffer. One database for both was not built.
- **The state keeps a write-ahead log**, synced twice a second. Without one it would write less, but would trail by a
  whole write buffer. After a restart of the whole cluster, all entries beyond the checkpoint travel in promises
  between regions, so that tail should be short.
- **A snapshot is a new database**, written straight into sorted files. One synced write to the log adopts it.
- **Unsaved changes are pinned in the table**, not kept in a map beside it, so a read looks in one place.

## Measured
`go test ./internal/data/store -run xxx -bench . -v -cpu 8 -keys 20000000`: one run on a busy virtual machine. One goroutine
makes the writes and saves them, 200 to a sync. Keys are 20 bytes and values 33 to 100.

| | writes a second | a save: p50 / p99 / worst |
|---|---|---|
| 20 million keys, in order | 190,000 | 0.5 / 3.5 / 21 ms |
| 4 million overwrites, at random | 74,000 | 1.3 / 11 / 34 ms |

| | |
|---|---|
| open / all data in memory | 2.6 s / 22 s |
| get from memory | 1.1 µs |
| get with data twice the memory, present / absent (files in the page cache) | 8.9 / 3.4 µs |
| snapshot, sent, staged and installed in one process | 12 s |

Nothing here was run at 200 million keys. These saves applied their mutations before they returned. A node now does that
on a goroutine of its own: see [write-path.md](write-path.md).

## What the fault tests found
The crash test copies the disk before each of some 270 operations, keeping none, half or all of what was not synced.
It fails if either database's sync is removed.

- The data folder's own parents were not synced, so a power loss could take everything.
- Pebble creates a manifest and then the marker that names it with no directory sync between them. A crash that kept
  only the marker looked like damage. `orderedFS` adds the sync.
- A wrong guess: that a database always has a write-ahead log. Pebble deletes the old one before it creates the next
  when it opens. A note on disk now covers that moment.
- Warm-up counted as finished unless it heard of an error, so a worker that ended early turned keys into absences. It
  now counts the ranges that reached their end.
- Pebble's `EstimateDiskUsage` races with compactions under the race detector. Trimming uses the list of files.
- Pebble's `MemFS` can deadlock when it is cloned during `Lock`. The test's disk keeps the two apart.

## What cannot be seen from here
Among several voters, damage to [the last batch](bugs/sole-voter-drops-a-damaged-last-write.md) before a power cut looks like a torn write, and an old copy of the folder passes every
checksum. R13 covers both. Damage in a file is found when it is next read, compacted or scrubbed ([guarantees.md](../docs/guarantees.md#disks)).

## A cancelled compaction can panic
A test crashed once inside Pebble 2.1.7 as a store closed. Cancelling a manual compaction takes it off Pebble's queue but not out of its cache of the next one to run, and an
assertion then fails. Closing now waits for the one that it has asked for (`Store.compact`). No test forces the race.
