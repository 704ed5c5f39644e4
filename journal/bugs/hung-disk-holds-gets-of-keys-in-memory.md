# A hung disk held GETs of keys that were in memory

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** A node had more data than memory, and its disk hung. Clients sent `MGET big cold`, where `big` had 32 KiB in memory and `cold` was on disk. They got no reply in 15 s, and nor did a `GET big` on another connection.

**Cause.** Every reply over 16 KiB needs one of a few builders, and a builder waited for the disk. So did reads of large collections, and of keys that had left memory again since their fetch.
A read of up to 16 keys that a write had held could even read the disk on the protocol's loop.

**Fix.** A builder has another goroutine read each key that is not in memory (`server/faraway.go`). After 100 ms it gives up its turn, and the connection waits alone. If the key comes, the read starts again with twice the patience.
After 2 s it gets `TRYAGAIN`. While one key is late, no builder asks for another.
A blocked pop gives up on a cold key in the same way. A held read never uses the disk, and pages of the stream have turns of their own.

Scans and reads of the stream walk Pebble's files, and may rightly take long between two keys. So the store says when one read has lasted 2 s (`store/hung.go`). They then get `NOLEASE`, or lose their connection if their reply has begun.

**Tests.** `store.TestAReadThatNeverEndsShowsAHungDisk`, and in `server`: `TestScansAtAHungDiskAreGivenUp`, `TestABlockedPopGivesUpOnAHungDisk`, `TestAHungDiskHoldsNoLargeReadOfMemory`, `TestALargeReadOutwaitsASlowDisk` and `TestAHeldReadKeepsTheLoopFromTheDisk`.
The tests of overload now watch `GetAtOnce` in place of `Get`, since builders call that.

**Cost.** Each miss of a large read is handed to a goroutine, and copied once more. We did not time that. A held read with a cold key goes to another responder or through the log.

**What is left.** On an in-order connection, hits wait behind the misses before them. A write on cold data holds up later writes while it loads, since commands run in log order.
