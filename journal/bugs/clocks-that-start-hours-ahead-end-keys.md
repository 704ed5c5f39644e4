# Clocks that all start hours ahead end keys early

Status: open. It is what [the fix for larger errors](start-with-wrong-clocks-deletes-keys.md) leaves.

**How it shows.** All voters stop, and start with clocks an hour ahead. A ban of 10 minutes is deleted. No key loses over a day this way.

**Why it is open.** The disks, the clocks and the messages are exactly those of an outage of an hour. So whatever a node does here, it does after every such outage. To hold the time would refuse all locks and sessions for 10 minutes after each, which is far more common than clocks that are wrong together.

**Test.** `sim.TestR41ClocksThatAllStartAnHourAheadEndNoKey` is expected to fail. `TestR41AnOrdinaryOutageHoldsNothing` demands the opposite of the same input.
