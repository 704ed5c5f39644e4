# A late write set scripts' time back

Status: fixed. The fix applies from feature level 2.

Found by a test of the core on real processes, by someone who did not write it.

**How it showed.** A node was cut off for 70 s with scripts in flight. When it returned, `TIME` went back by that much between two writing scripts. A token bucket refilled twice for that span.

**Cause.** A date over 60 s behind the state's clock was taken to mean that the voters' clocks had been set back. A write that has been long on its way looks the same.

**Fix.** No date sets the clock back. Only the leader's chore does, once the clock is 3 s ahead of the voters'.

**Test.** `kv.TestALateWriteDoesNotSetTheClockBack`.

**Cost.** After the voters' clocks are set back, commands go by the old time until that chore has run. A lifetime that begins in that quarter of a second or so is too long by the step.
