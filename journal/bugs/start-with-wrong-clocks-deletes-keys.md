# A start with wrong clocks deletes every key with a TTL

Status: fixed, from feature level 5. [Errors of under a day](clocks-that-start-hours-ahead-end-keys.md) remain if all clocks share them.

Found by the author of [the hold](../held-time.md), who left it as unavoidable.

**How it showed.** The voters stopped, and started with clocks a year ahead. No ban of 30 days was left. One voter with a right clock did not help, if it had restarted too.

**Cause.** Only a running node could see a step.

**First fix,** which [two holes](start-goes-by-a-wrong-clock.md) have since replaced. The log remembers its last date. A node that has just started compares the clocks with that, gives no date meanwhile, and begins an ordinary hold in three cases (`calendar/gap.go`):

| it finds | why that is no plain outage |
|---|---|
| The clocks are over a day behind the log. Or most are over 3 s behind it, and one is not. | Time does not go back. A ban that was set now would end when they are mended. |
| A voter's clock is after the last date, and a key would end that has time left by it. | That voter may be right. One that is behind the log is not. |
| A key would end that had over a day left. | It may be one. But the choice is between 10 minutes more after a day's outage, and keys lost for good. |

The rule asks for a key, so an idle cluster's old date holds nothing, and neither does a laptop's node with sessions of an hour.

**Rejected, by reasoning.** To hold every gap would follow each outage with as long again without TTLs. To believe the time and only put off the deletions would lift the bans meanwhile.

**Wrong guesses.** Any start behind the log was held at first. An earlier demonstration then waited in vain for its lock: its operator mends a clock that was an hour ahead, and restarts. A day is now the limit both ways.

The saved state was taken to have the last date. After a power cut it may have no date and no feature level yet, with the ban still in the log's tail. The node now waits until its state has that tail.

**Cost.** After a true outage of over a day, or a restore of a backup that old, no TTL can be set for 10 minutes or until `perch clocks confirm`, if such a key has expired. After any restart beside one slow clock, that can last for as long as the outage did, up to 10 minutes. The loop seeks once in the index of deadlines, and only if the times are that far apart.

**Tests.** `sim/gap_test.go`, `calendar.TestWhichGapsMayBeSteps` and six mutants. This guard masked five older mutants. Their tests now have a case in which the gap shows nothing.
