# While a voter was being replaced, keys ended by the fastest clock

Status: fixed.

Found by a test of the core on real processes, by someone who did not write it.

**How it showed.** One voter of three had a clock an hour fast, and another was removed. Within 21 s, 100 keys with 50 minutes to live were gone. c49dba51 kept them.

**Cause.** While the clocks disagree, keys end by a time that more than a minority has passed. Two voters have a minority of none, so the faster clock was enough.

**Fix.** The time and its bounds rest on more than half of all voters. A first fix did that only while the clocks disagreed. A second test then lost keys with four voters and a pause, and had a restore go by one clock of two.

**Test.** `calendar.TestHalfOfTheVotersEndNoKeyEarly`, with a mutant, and `TestHalfOfTheVotersSettleNoTime`.

**Cost.** If one of two voters has a slow clock, keys end late until a third is added. With one of four down and another wrong, the time is in doubt.
