# A slow reader without a lease slows all announced writes

Status: open.

Found by a tester of notices.

**How it shows.** A drained reader's links turned 250 ms slower. Writes in three other regions went from 210 ms to 455, until it was killed.

**Cause.** `stampAnnounced` and `makeTiming` in `replica/stamping` plan for all members that are heard, and `schedule.lastChosen` waits for each, with or without a lease.

**Test.** `sim.TestAnnouncedWritesDoNotWaitForADrainedSlowReader` is expected to fail.
