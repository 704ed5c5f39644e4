# A grant that no lease needed held reads

Status: fixed.

Found by playing more trials of `sim.TestStopTimesAllowForADetourAtOnce`. No answer was wrong.

**How it showed.** About 800 ms after a link was cut, reads of a busy key waited for up to 130 ms at its two ends. That failed the test in 7 of 30 trials.

**Cause.** The two voters had begun to renew each other again. Such a grant has a new floor (R2), and its holder at once gave up the stop times of all writes up to that floor.
Yet it had an unbroken lease from the other voters. Our first guess was wrong: the leader's plan did include the returning node.

**Fix.** A grant counts only once the writes up to its floor are released here, or their stop times are given up. A node gives them up only if its lease would otherwise end within 75 ms.

**Tests.** `sim.TestAGrantThatNoLeaseNeedsHoldsNoRead` failed in each trial before. The first test passes 60 of 60, and now plays eight. The mutant `R9/grant_waits_for_its_floor` holds the new guard, by a unit test.

**Cost.** The returning voter's grant may count a part of a round trip later.
