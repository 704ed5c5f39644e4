# A minority of wrong clocks could end keys early

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** [The journal on commands](../commands.md#expiry) admitted three cases, and each showed in the simulator.

| case | cause | fix |
|---|---|---|
| Behind a queue of 0.9 s, a clock that was 1.3 s out shortened a lifetime by as much. | A node took its own clock for right if no measurement proved it wrong. | A node keeps the earliest and the latest time that may be right. A lifetime counts from at most 250 ms before the latest, and the leader ends keys by the earliest. |
| One voter of three was an hour fast and stopped. Then another stepped to the same time, and every key ended. | The old reading of the first clock still counted, so the two looked like a majority. | A time of day that has moved counts only once exchanges that began afterwards give it again (`health.Confirmer`). |
| A reader lacked the log in which one voter became three. It dated keys by that voter alone, whose clock was slow. | It went by the voters that it knew of. | Each grant names the newest membership that its voter has received. A node that is behind that keeps its last time for 2 s, and is then in doubt. |

A late estimate would harm `EXPIREAT` and its like, which delete a key at once if the deadline has passed. So those are dated by an early one, and a transaction with both kinds
is refused while the two differ.

**Tests.** `TestAWrongClockBehindAQueueEndsNoBanEarly`, `TestClocksThatGoWrongInTurnEndNoBan` and `TestAReaderThatMissedAChangeOfVotersDatesNoBan` failed without the fix.
So did `TestADeadlineBehindAQueueHasNotPassedEarly`, in its case with a wrong clock. The mutant `mended/leader_in_doubt` now also removes the new bound, which covers its case too.

**Cost.** Keys end later by about half the leader's round trip to its nearest majority. In the simulator the worst overrun is 550 ms, against a limit of 1 s. A node that has just
started takes lifetimes one round trip later.

**What remains.** Lifetimes are exact to 250 ms: a node whose clock is slow by less than that goes by it. No measurement across an ocean could do much better, and to count from
the latest time in every case would make `PTTL` report more than was set.

**Second reading.** Clocks that went wrong in turn could still end every key. The second was read again while it was wrong, and then stopped. That reading confirmed the time for 10 s, within which the first went wrong once more.
The confirming exchanges must now all have begun in the last 1.5 s. `TestAClockThatGoesWrongAgainEndsNoBan` failed without that. Two clocks that are wrong within 1.5 s of each other count as wrong together, since an exchange may take a second.

The refusal of a transaction with both kinds of expiry was not confined to queues. On `kestrel`, any node whose clock was 200 ms slow refused it for good, whatever its deadline.
It is now refused only while a stated deadline lies between the two estimates, since any other gives one result by both. `TestATransactionWithBothKindsOfExpiryWaitsOnlyForANearDeadline` failed without that.
The mutant `mended/leader_in_doubt` had come to remove two guards, which left the first held by nothing. It removes only that one again, and `TestClocksThatGoWrongInTurnEndNoBan` catches it.
