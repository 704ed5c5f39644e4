# A lock of 500 ms lasts an hour after the clocks are mended

Status: fixed, from feature level 5.

Found by a review of the known faults, and shown on real processes.

**How it showed.** A sole voter's clock was an hour ahead, and was put right while expired keys waited to be cleared. A script that spelt `PX` as `[[PX]]` took a lock of 500 ms, which had 3,595 s left.

**Cause.** A lifetime counts from the log's clock if that is ahead of the write's date, and that clock cannot go back until the closed keys are cleared. Only the origin refused such writes. It searched a script's text for words about time, and looked at its own copy of the closed time, which may lag and is not the clock.

**Fix.** The log notes whether a write has used the time. It undoes and refuses one that has no date, or whose date is over 3 s behind its clock (`timeRefusal` in `kv/hold.go`). The search remains only for lower levels. A step back under running nodes is [held](../held-time.md), so no date that was in flight raises the clock again.

**Cost.** A write with a TTL that takes over 3 s to reach the log gets `TRYAGAIN`. Scripts that only mention time are no longer refused.

**Test.** `kv.TestTheLogGivesNoLifetimeWhileItsTimeMustGoBack`.
