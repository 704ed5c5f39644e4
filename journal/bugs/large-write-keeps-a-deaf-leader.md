# One write of 50 kB keeps a deaf leader for over 2 s

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Packets to the leader stopped arriving, while its own still left. With one write of 42 KiB or more not yet chosen, all writes stopped for 2.2 to 2.5 s. With a small one they stopped for 0.4 to 0.6 s.

**Cause.** `Surges.Flags` in `peer/route` reports `LargeWrite` until the leader sees that slot chosen, which a deaf leader never does. `largeWriteDelay` then excuses it for at least 1.5 s. That allowance is for TCP's slow start, but is granted over datagrams too.

**Test.** `sim.TestALeaderThatTurnsDeafBehindALargeWriteIsReplaced` is expected to fail, with a stall of 2.6 s. It passes with a write of 100 bytes.

**What is left.** No fix has been tried. A voter that already has the write need excuse nothing. The `Burst` flag ends in the same way, and excuses up to 10 s.
