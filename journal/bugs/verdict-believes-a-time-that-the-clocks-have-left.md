# A verdict believes a time that the clocks have left

Status: fixed. It was never released.

Found by a tester of [the hold](../held-time.md), on real processes.

**How it showed.** The clocks stepped a year ahead. The operator mended them, restarted, and ran `perch clocks confirm` within 3 s. With every clock right, 37 to 100 bans of 100 were deleted. A witness that came back after a long outage, and had seen no step, could do the same.

**Cause.** A verdict raised the log's clock to the new time of the last motion, whatever the clocks showed by then.

**Fix.** It believes no later time than its maker reads. And `perch clocks confirm` is refused while the clocks show the old time.

**Tests.** `sim.TestR41ConfirmingClocksThatWereMendedEndsNoKey` and `TestR41AVerdictBelievesNoTimeThatTheClocksHaveLeft`, each with a mutant. `kv.TestNoLifetimeCountsFromTheOldTimeOnceTheNewIsBelieved` now gives its verdict a reading.
