# A snapshot crawls on a lossy link, and starts over

Status: open.

Found by a test of real processes, by someone who did not write the code.

**How it showed.** An emptied voter's links were wide, but lost 10% of their packets. Its snapshot of 116 MiB came at 0.1 to 0.15 MiB a second, and began again from zero after 30 s. It also started over at 7%. At 2% the voter was ready in 16 s.

**Cause.** `spareTemper` in `peer/datagram/pacer.go` takes 8% loss for congestion even with no queue, and each `backOff` adds to the last. `watchSource` in `replica/catchup.go` then gives up a source that has sent under 32 MiB in 30 s.

**Test.** `datagram.TestASnapshotUsesAWideLinkThatLosesPackets` is expected to fail. About 4 MiB arrive in 30 s. It passes at 2% loss. It does not cover the new start.

**What is left.** No fix has been tried. The copy should use the link, and keep what has arrived.
