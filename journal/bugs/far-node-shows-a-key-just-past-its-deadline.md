# A far node shows a key just past its deadline

Status: open. No fix has been tried.

Found by [the checked record](../runs/outside-check-18.md), once each in 2 of 20 runs. Its judge had just been tightened from 300 ms to 100.

**How it shows.** A `GET` that was sent 136 ms after a key's deadline got its value, while three nodes stuttered. Another was 112 ms late, amid other faults. On `far` it needs no fault: a test of the core saw keys up to 58 ms late there.
It is not shown again once any node has found it absent.

**Cause.** A node ends keys by its own clock, but by no more than 125 ms past the earliest time that the voters' clocks may show: `TimeOfDay.NotTooLate`. That keeps one fast clock from ending keys early.
The earliest time is behind by half a round trip, and falls further behind while readings are late.

**A fix to try.** A read of a key that is due by the node's own clock, and may be so by the voters', could wait until the node can vouch for that. The commands behind a `TIME` [already do](time-shows-a-key-due-that-is-still-there.md). Writes and lent keys would need the same.

**Test.** `sim.TestAFarNodeShowsNoKeyAfterItsTime` is expected to fail.
