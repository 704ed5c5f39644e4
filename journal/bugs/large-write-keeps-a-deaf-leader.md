# One write of 50 kB keeps a deaf leader for over 2 s

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Packets to the leader stopped arriving, while its own still left. With one write of 42 KiB or more not yet chosen, all writes stopped for 2.2 to 2.5 s. With a small one they stopped for 0.4 to 0.6 s.

**Cause.** `Surges.Flags` in `peer/route` reports `LargeWrite` until the leader sees that slot chosen, which a deaf leader never does. `largeWriteDelay` then excuses it for at least 1.5 s. That allowance is for TCP's slow start, but is granted over datagrams too.

**Fix.** A leader's reports say whom it hears. If that is no majority, and no voter that could relay one, its probes get no allowance for any queue (`leaderIsDeaf`).
That covers large writes, bursts, full links and a heavy log alike. A voter that was itself cut off a moment ago does not apply the rule, since the report may be from a cut of all links.
On real processes the same cuts now stop writes for 0.43 to 0.63 s.

**Test.** `sim.TestALeaderThatTurnsDeafBehindALargeWriteIsReplaced` stalled for 2.6 s before, and `TestALeaderThatTurnsDeafBehindABurstIsReplaced` for 1.4 s.

**Cost.** Under a heavy log, a leader that is deaf for only a few tenths of a second is now replaced, as it is under a light one.
