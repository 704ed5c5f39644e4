# Waiting writes made a node refuse forwarded reads

Status: fixed.

Suspected by the review that listed the bugs of c38c3840, which saw 949 such refusals in one run and did not trace them.

**How it showed.** While large writes waited for their parcels, a node answered `NOLEASE` to a small read that it should have forwarded.

**Cause.** `readsAreFull` counted all waiting commands against the bounds for reads, in number and in bytes.

**Fix.** It counts only reads.

**Test.** `sim.TestWaitingWritesLeaveRoomForForwardedReads` failed before.

**Cost.** Waiting reads may take 16 MiB on top of the waiting writes, and twice that for light users.
