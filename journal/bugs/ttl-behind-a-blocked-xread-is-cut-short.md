# A TTL behind a blocked XREAD was cut short

Status: fixed.

Found by a test on real processes, by someone who did not write the code.

**How it showed.** A pipeline had `XREAD BLOCK 2000` and `SET lock a NX PX 3000`. Another client took the lock 1.2 s after the `OK`.

**Cause.** A write kept the date of its arrival, however long it waited for its turn.

**Fix.** A command that has waited at its connection is dated again as it leaves for the log: see `redate` in `server/dates.go`. That covers waits behind scans, `WATCH` and slow reads, and in a move of a master. Waits after that, for admission or in a deferral, still count towards the TTL.

**Test.** `server.TestAWriteThatHasWaitedForItsTurnIsDatedAgain` has a mutant.

**Cost.** One more copy of such a command.
