# A start goes by a wrong clock, if the clocks differ or no key is due yet

Status: fixed, from feature level 5.

Found by a tester of [the first fix](start-with-wrong-clocks-deletes-keys.md).

**How it showed.** Voters started 30, 30 and 20 days ahead. A hold began, and itself deleted all bans of 10 days. Clocks a minute apart were enough. And a start 15 s short of 30 days held nothing, so bans of 30 days ended 15 s later.

**Cause.** The first fix was three cases, each of which asked which keys were due. One took the earliest clock for the old time, however far that was from the log. None counted what a key loses that is not due yet.

**Fix.** One limit replaces the two cases that look ahead. A start believes a day from the log's last date, and no more than the earliest clock that is not behind that date. It holds if the clocks are beyond the limit, and any deadline is. The found time no longer chooses among the keys. After a gap of over a day, the old time is the log's alone.

Two things follow from that.

- A quiet day would look like a gap, at any one node's restart. So the leader dates an idle log once an hour, with the chore that sets the clock back.
- A slow clock would begin hold after hold, since the key that lies beyond it stays. So a start goes by a verdict of the last 10 minutes.

**Rejected, by reasoning.**

| choice | why not |
|---|---|
| Always take the old time from the log. | A restart beside a clock that is 6 s slow would then hold for as long as the outage, and not for 10 s. Within a day, the earliest clock deletes less than a start with equal clocks does. |
| Hold after any gap of over a day, whatever the keys. | A laptop's node with sessions of an hour would refuse TTLs for 10 minutes each Monday, and save no key more than an hour. |

**Cost.** After a true outage of over a day, or a restore of a backup that old, any key that had over a day left now brings a hold: 10 minutes, or until `perch clocks confirm`. Before, it had to be due. A restart beside one slow clock holds for as long as that is slow, at least 10 s, unless a running node refutes it. An idle log takes one entry an hour.

**Tests.** `sim.TestR41SeedsOfClocksAndStarts` draws clocks, outages, witnesses and confirmations, and its judge knows the true time. It found [a further bug](confirmation-goes-by-old-readings.md). `sim/gap_test.go` has both finds and both consequences, with three more mutants. The row "a week" of `TestR41AnOrdinaryOutageHoldsNothing` demanded the second bug, so its key is now a brief one.
