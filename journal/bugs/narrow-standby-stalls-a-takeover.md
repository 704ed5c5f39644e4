# A standby with narrow links stalls a takeover

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Five voters had a log of 8 Mbit/s, and the standby's outgoing links carried 5. After the leader paused, the three voters with good links resumed in 1.6 to 2.9 s. A standby that lost 12 to 15% of its packets did much the same.

**Cause.** `policy/leadership` ranks standbys by distance and leases, so the narrow voter leads. `Router.Path` then excuses its late probes, since its links are full.

**Test.** `sim.TestLeaderPausesBesideAStandbyThatCannotCarryTheLog` is expected to fail, with a stall of 1.7 s. It passes if the standby's links are wide.

**What is left.** No fix has been tried. Voters should pass over a standby that cannot carry the log. The excuses cannot simply go, since they [ended storms of takeovers](one-pause-stops-writes-for-minutes.md).
