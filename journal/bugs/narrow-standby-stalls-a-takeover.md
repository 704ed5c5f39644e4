# A standby with narrow links stalls a takeover

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Five voters had a log of 8 Mbit/s, and the standby's outgoing links carried 5. After the leader paused, the three voters with good links resumed in 1.6 to 2.9 s. A standby that lost 12 to 15% of its packets did much the same.

**Cause.** `policy/leadership` ranks standbys by distance and leases, so the narrow voter leads. `Router.Path` then excuses its late probes, since its links are full.

**Fix.** Two takeovers do not fit in a second, and the excuses [ended storms of takeovers](one-pause-stops-writes-for-minutes.md). So the narrow links must be known beforehand.
While the log has 64 KiB a second or more, the standby tests its links every 2 s, and whenever the log has grown by a quarter (`route/audition.go`).
It sends 50 ms of the log, as padding, to all other followers at once, which shows a shared uplink too. If any link needs over 40 ms for that, it tries four times as much.
If that fails too, its reports say `Narrow`. The leader then ranks it behind the other leased voters, and hands it no turn while there is another. It tests again every 10 s.
If all voters are narrow, their order is as before. Earlier releases answer the test, and ignore the flag.

On real processes, writes now resume after 0.56 and 0.60 s, and none fails.

**Test.** `sim.TestLeaderPausesBesideAStandbyThatCannotCarryTheLog` stalled for 1.7 s before. `TestTheLeadIsNotHandedToAVoterThatCannotCarryTheLog` and `TestAStandbyRegainsItsPlaceWhenItsLinksAreMended` failed too.

**Cost.** The standby's links to other followers carry 2.5% of the log's rate, and a narrow voter's 2%.

**Limits.** Links that narrow in the last 3 s before a pause may not have been tested. A shaper that lets a burst of 50 ms of the log pass at full speed passes the test.

**What failed.** At first one large value set off a test, which `TestALargeValueStaysOffTheLogsLane` caught. Only a stream does now.
