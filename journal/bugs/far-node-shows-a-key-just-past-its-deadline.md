# A far node showed a key just past its deadline

Status: fixed, from feature level 4.

Found by [the checked record](../runs/outside-check-18.md), once each in 2 of 20 runs. Its judge had just been tightened from 300 ms to 100.

**How it shows.** A `GET` that was sent 136 ms after a key's deadline got its value, while three nodes stuttered. Another was 112 ms late, amid other faults. On `far` it needs no fault: a test of the core saw keys up to 58 ms late there.
It is not shown again once any node has found it absent.

**Cause.** A node ends keys by its own clock, but by no more than 125 ms past the earliest time that the voters' clocks may show: `TimeOfDay.NotTooLate`. That keeps one fast clock from ending keys early.
The earliest time is behind by half a round trip, and falls further behind while readings are late.

**Fix.** With [closed time](../closed-time.md), a read waits for the closing of any key that is due by its node's own clock. A logged read or a write that meets a key between the two times is deferred once, and by then the leader has closed it.
Below level 4, such a command waits at its origin until the node can vouch for the deadline (`server/overdue.go`). That misses a key which the origin has not applied.

**Test.** `sim.TestAFarNodeShowsNoKeyAfterItsTime`. Its first form counted the lifetime from the sending of the `SET`, which no fix could pass: on `far` a lifetime counts from 51 ms later, which is still before the reply. It now goes by `PEXPIRETIME`, and checks that this lies between the sending and the reply.
