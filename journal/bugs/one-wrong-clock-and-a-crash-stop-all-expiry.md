# With one voter down and one clock wrong, no key expired

Status: fixed.

Found by a test of the core on real processes, by someone who did not write it.

**How it showed.** Of three voters, one had a clock 1 s ahead, and another was killed. 20 s after their deadline, keys were still read, `PERSIST` kept one for ever, and `SETNX` found a lock held.

**Cause.** Two clocks that differ cannot tell which is right, so the time was in doubt, and nothing ended a key.

**Fix.** Any majority has a right clock. So the leader ends a key once all clocks of a majority have passed its deadline. It takes the lowest such time over at least 1.5 s, or clocks that go wrong in turn would end keys early. See `calendar/lowerbound.go`.
Until then, a node [refuses a key that seems overdue](woken-node-revives-expired-keys.md).

**Tests.** `sim.TestKeysEndOnceBothClocksOfABareMajorityHavePassedThem` and `sim.TestClocksThatGoWrongInTurnBesideADeadVoterEndNoBan`.

**Limit.** If the wrong clock is slow, keys end late by its error, and its own node shows them until then. To refuse them there, a right node would have to refuse live keys whenever its peer's clock was fast.
