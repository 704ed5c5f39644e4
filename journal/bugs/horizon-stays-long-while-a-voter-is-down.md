# The horizon stays long while a voter is down

Status: open.

Found by a tester of horizons.

**How it shows.** A voter's links were 150 ms slower for 2 s before it died. Writes at the other two went from 190 ms to 500, and stayed there for the minute that was watched.

**Cause.** While a voter is missing, `stamping.Turn.Offer` takes the larger of the new horizon and the last, and renews the offer whatever it costs.

**Test.** `sim.TestTheHorizonShrinksWhileAVoterIsDown` is expected to fail. A draft that sent nothing from the slowing of the links until 40 s after the crash did not show the bug. Why is not traced.
