# Lopsided links hide a small error of a clock

Status: open. [The guarantees](../../docs/guarantees.md#what-cannot-be-noticed) state it as an assumption.

Found by the author of [the fix for named clocks](named-clock-gives-stale-reads.md), whose page has four attempts.

**How it shows.** Links between voters are several ms slower one way, and a clock is 2 to 6 ms beyond its bound. Its node neither names it nor makes up for it. Release 0.11 named such a clock, and did not make up for it either.

**Why it is open.** Set a clock back by 5 ms, shorten each way out of its node by 5 ms, and lengthen each way in. Every exchange then reads as before, and the test checks that. So a rule that acts on the wrong clock acts on the right one too.
To make up for it raised read p99 from under 3 ms to 8 to 10, with right clocks. To name it without that gave false alarms on 5 geographies of 60, and stale reads at a named node.

**Test.** `clocktrust.TestAClockThatIsJustOutIsNamedOnLopsidedLinks` is expected to fail. `TestLopsidedLinksAloneNameNoClock` demands the opposite of the same measurements.
