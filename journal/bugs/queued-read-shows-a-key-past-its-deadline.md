# A queued read showed a key after TIME had passed its deadline

Status: fixed.

Found by a test on real processes, by someone who did not write the design for [overdue keys](../overdue-keys.md).

**How it showed.** A pipeline of a `SET`, a script that returns `TIME`, and a `GET` arrived just before the key's deadline. The script told a time 100 ms past that, and the `GET` returned the value.

**Cause.** A queued read goes by its arrival, and `TIME` by the present.

**Fix.** A connection notes when it last answered a queued `TIME` or read-only script. The reads that were waiting go by that time. One that goes on to a responder or the log is dated again. See `toldTime` in `server/overdue.go`.

**Test.** `server.TestAQueuedReadGoesByTheTimeThatItsConnectionWasTold`.

**Cost.** Behind such a command, each read of a key that fell due while it waited takes a write's time. That was not measured under load.

[Writes, and reads that start with them](queued-write-sees-a-key-past-its-deadline.md), were mended later.
