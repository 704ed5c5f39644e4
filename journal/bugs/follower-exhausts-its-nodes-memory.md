# One follower's `XREAD` triples its node's memory

Status: open.

Found by a tester of the log.

**How it shows.** A list of 2 million digits was renamed into a prefix that a consumer followed. A node of 256 MiB reached 804, for a reply of 14 MB.

**Cause.** `readHistories` in `data/effects` makes an `edit` of about 100 bytes for each element, and the replay adds its own. `savedEntry.replySize` allows for neither.

**Test.** `kv.TestAFollowersReplyTakesLittleMoreMemoryThanItsSize` is expected to fail. It counts the bytes that are allocated, which are over 100 times the reply's.
