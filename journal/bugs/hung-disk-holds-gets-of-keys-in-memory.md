# A hung disk holds GETs of keys that are in memory

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** A node had more data than memory, and its disk hung. Clients sent `MGET big cold`, where `big` had 32 KiB in memory and `cold` was on disk. They got no reply in 15 s, and nor did a `GET big` on another connection.

**Cause.** The `MGET` outgrows `ownRoom` before it meets the miss, so `answer` in `api/server` skips the loaders. `readLarge` takes one of the few builders, and waits for the disk with it. Every reply over 16 KiB needs a builder.

**Test.** `server.TestAHungDiskHoldsNoLargeReadOfMemory` is expected to fail. It passes if the other client asks only for `cold`.

**What is left.** No fix has been tried. No builder should wait for the disk. Large collections take the same path.
