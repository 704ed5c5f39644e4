# A reader that changed its feed in a takeover held up writes for a round trip

Status: fixed.

Found by a tester who wrote none of the code, in a check from outside.

**How it showed.** In `blackbox`'s `leaders-in-turn`, writes at two nodes resumed 1,058 ms after one pause. The cores were half idle, and nothing else was wrong.
Two voters were side by side in different regions, and the third was 260 ms away. The far one took over, and the paused leader had a reader beside it. See run B2 of [the fourth outside check](../runs/outside-check-4.md).

**Cause.** In the simulator, on a like geography, the reader first turned to the near voter for the log. Just before the new leader's first entries reached that voter, the reader turned to the leader itself.
The near voter stopped feeding it at once, and the leader could not begin for a round trip. The reader held a lease, so every write waited for it.
A feed already went on for a round trip in such a case, but only within its own region. The real run has no trace of messages, but its times fit: the near voter had the entries at about 0.66 s, and the reader's writes were answered at 0.90 s.

**Fix.** In a ballot's first 2 s, any feed goes on for a round trip if its reader has turned to one that is over 100 ms farther away (`replica/feed.go`).

**Test.** `TestAReaderTurnsToAFarFeedInATakeover` in `internal/lab/sim`. Without the fix, one of its 12 seeds took 1,004 ms. It does not force the race, so a change that moves the simulator's draws could blunt it.
`TestANearFeedGoesOnUntilAFarOneCanBegin` forces the turn, and has the mutant `stalls/near_feed_goes_on`.

**Cost.** Such a reader may get the log twice for one round trip.

**Second reading.** We found no fault by reading. The fix only keeps a feed going that was already active, for a bounded time, and after the checks for another cluster, era or fork. A reader could already get the log from two nodes in its own region.
