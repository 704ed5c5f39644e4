# Two sick voters passed the lead back and forth

Status: fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
The log's lane from the leader and from its first backup was dead, while their reports passed. No write succeeded, and the three healthy voters of five never got a turn.

## The cause
Each of the two ranked the other first, since both were near and both held leases. Two backups that failed before they could lead alternated too, because voters left out only the last leader.

## The fix
Until its ballot has settled, a leader ranks last the voters that have lately had to be replaced (`rankBackups`). One that was replaced three times in a row comes last anyway.
When a backup fails before it has sent a ranking, voters go on down the old list (`candidates`).

## The tests
`TestTwoSickVotersDoNotKeepTheLead`, `TestTwoVotersThatHearOnlyEachOtherDoNotKeepTheLead` and `TestTwoBackupsThatCannotTakeOverArePassed` in `internal/lab/sim` failed before.
On real processes 300 of 300 writes now succeed, and the longest gap was 0.5 s.

## The cost
If a leader fails within 2 s of a takeover, the lead may go to a voter that is badly placed.
A sick voter that is best placed is still handed the lead again now and then, at intervals that double up to five minutes. Each such try costs a takeover.

Two takeovers in a row stall writes for 1.3 s on `kestrel`. If the log then does not reach the two sick voters either, their leases must end too, which makes 2.4 s.

## What failed
The first test had equal distances, where jitter decides the ranking and so sometimes broke the cycle. It now uses `kestrel`, and a limit of 1.5 s in place of 1 s for its longer round trips.

At first every voter that had been replaced came last. On links that lose packets, where leaders are replaced every few seconds, that soon sent the lead to the farthest region.
Ranking them last only while patience was doubled took 2 to 3 s, because the two sick voters served each other and so were slow to double theirs.

## A test that was changed
`TestLeaderPausesAfterPatienceHasGrown` has a second outage, of 18 s. With the new order of leaders, the one of 20 s ended just as voters were giving up on a ballot anyway, and its mutant survived.

**Second reading.** No new cycle was found by reading. The mutants `stalls/replaced_voters_come_last` and `stalls/turn_goes_down_the_list` now hold the two guards.
`TestLeaderPausesAfterPatienceHasGrown` kept its first case and its limit, so it is as strict as it was.
