# A snapshot crawls on a lossy link, and starts over

Status: fixed.

Found by a test of real processes, by someone who did not write the code.

**How it showed.** An emptied voter's links were wide, but lost 10% of their packets. Its snapshot of 116 MiB came at 0.1 to 0.15 MiB a second, and began again from zero after 30 s. It also started over at 7%. At 2% the voter was ready in 16 s.

**Cause.** The pacer took 8% loss for congestion even with no queue, and 11% for the log. Each back-off added to the last. `watchSource` in `replica/catchup.go` then gave up a source that had sent under 32 MiB in 30 s.

**Fix.** Each back-off for loss is now a trial (`peer/datagram/ambient.go`). A full link stops losing packets once it is offered less than it has just delivered. If the loss goes on, the limit takes back what it gave up,
and heeds only loss beyond that share. Loss on an idle link needs no trial. Where only UDP loses 16% or more, [TCP takes over](lossy-udp-is-never-left-for-tcp.md).

**Tests.** In `datagram.TestASnapshotUsesAWideLinkThatLosesPackets`, 4 MiB arrived in 30 s at 10% loss. Now 32 MiB take 9 to 14 s at 10 to 20%. `TestSteadyLossDoesNotThrottleTheLog` failed before at 20%.

**Limits.** A copy that is broken off for another reason still starts over.

**What failed.** The first trial also excused the loss on a full link whose queue was shorter than a burst of parity, and `TestALinkThatNarrowsIsNotFlooded` caught that. Loss is now not excused near a rate at which a back-off has helped.
