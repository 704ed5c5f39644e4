# While a voter was being replaced, keys ended by the fastest clock

Status: fixed.

Found by a test of the core on real processes, by someone who did not write it.

**How it showed.** One voter of three had a clock an hour fast, and another was removed. Within 21 s, 100 keys with 50 minutes to live were gone. c49dba51 kept them.

**Cause.** While the clocks disagree, keys end by a time that more than a minority has passed. Two voters have a minority of none, so the faster clock was enough.

**Fix.** While they disagree, more than half must have passed it.

**Test.** `calendar.TestHalfOfTheVotersEndNoKeyEarly`, with a mutant.

**Cost.** If one of two voters has a slow clock, keys end late until a third is added.

**What is left.** Of four voters, two that are wrong in the same way still outvote a third while the fourth is down.
