# A clock that was known to be bad was trusted again when its links turned slow

Status: fixed.

Found by a tester who wrote none of the code, in [a check from outside](outside-check-10.md).

**How it showed.** `max_clock_offset` was 50 ms, and one node's clock was 200 ms behind. The node had noticed, and did not rely on it. Then its links were delayed one way.
It logged that the clock was back within the bound, and gave 4 stale reads in one run and 11 in its repeat. The clock broke the operator's promise, but the node had had the evidence to be safe.

**Cause.** A delay on one way shifts the measured offset by half of it. A comparison remembers only ten exchanges, so ten slow ones overruled the quick ones, although they did not contradict them.

**Fix.** A comparison keeps the exchange by which the clocks are apart. A slower one does not clear them if its extra time alone could explain the difference.

**Tests.** `clocktrust.TestSlowerLinksDoNotClearAClockThatWasFoundOut`, and `sim.TestR9SlowerLinksDoNotClearABadClock` with a mutant. The tester's case passed in two runs of two.

**Cost.** If a clock is set right by less than half of what its links have slowed since, it stays untrusted until they are quick again or its node restarts. Reads there then wait for all of a write to their key.
Links that are lopsided before the clock goes bad, or at a node's start, can [still hide it](../docs/hot-keys.md#what-cannot-be-noticed).
