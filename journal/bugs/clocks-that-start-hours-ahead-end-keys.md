# Clocks that all start hours ahead end keys early

Status: open. It is what [the fix for larger errors](start-with-wrong-clocks-deletes-keys.md) leaves.

**How it shows.** All voters stop, and start with clocks an hour ahead. A ban of 10 minutes is deleted. If they start an hour behind, a ban that is set then ends early once they are mended. A start that is ahead takes at most a day from any key. One that is behind is believed within a day of the last date, so its error may be that day and the outage together.

**Why it is open.** After a reboot, the disks, the clocks and the messages are exactly those of an outage of an hour. So whatever a node does here, it does after every such outage. To hold the time would refuse all locks and sessions for 10 minutes after each, which is far more common than clocks that are wrong together.

**Not built.** If only the process restarts, it could save the boot's id with its clocks, and see the step as if it had been paused. That leaves the usual case, a reboot with a wrong hardware clock. A node that kept running does see the step, and [gets 3 s to say so](newcomers-outrun-a-witness.md) if the gap is over a minute.

**Test.** `sim.TestR41ClocksThatAllStartAnHourAheadEndNoKey` is expected to fail. `TestR41AnOrdinaryOutageHoldsNothing` demands the opposite of the same input.
