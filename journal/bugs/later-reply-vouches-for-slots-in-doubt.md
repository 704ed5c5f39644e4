# A later write is acknowledged while the slots from a disk are in doubt

Status: fixed.

Found by [an outside check](../runs/outside-check-20.md), from reading. It has not been shown on real processes.

**How it would show.** Horizons release write A while a holder with a wrong clock is cut off. Another node takes A from its disk or a snapshot, and at once acknowledges write B, whose keys that holder does not serve. A read at the holder then misses A, although B came after it.

**Cause.** A disk does not say whether its slots were proved (R32). `Tracker.IsProved` held those back, but not the later ones.

**Fix.** No slot is proved while those are in doubt. Below the level of horizons none is in doubt, since no peer would ever speak for it.

**Cost.** After a start or a snapshot, a node's replies to writes wait for one peer's report. If no peer can vouch, as when all have restarted, they wait until 2 s after the start. A voter's word releases nothing in that time anyway (R4).

**Test.** `release.TestNoSlotIsProvedBeforeThoseFromADisk`, and its mutant.
