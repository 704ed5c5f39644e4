# A region's readers get the log as late as its voter does

Status: open.

Found on 30 cloud machines, at 100,000 writes a second.

**How it showed.** Two voters lost a third of their cores to their hosts. In one of their regions the horizons were behind for over 4% of the time, and its nodes held their reads meanwhile. No answer was wrong.

**Cause.** The log enters a region at its voter. Readers pass that by once it is quiet, sits out, or has lacked chosen slots for 140 ms. One that is steadily less late than that keeps them.

**What was tried.** Readers timed the log, and shunned an upstream under which it was late. That [sent all of them to the leader](../feeds.md#what-failed-shunning-a-slow-upstream) when its own network was the cause.

**Test.** `sim.TestARegionGetsRoundASlowVoter` is expected to fail.
