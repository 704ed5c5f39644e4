# One reader's fast clock makes the whole cluster refuse TTLs

Status: fixed.

Found by a tester of the [hold on time](../held-time.md), on real processes.

**How it showed.** A reader whose clocks ran 7% fast was paused for 36 s. When it woke, every `SET` with a TTL got `TRYAGAIN` for 10 s, although all voters' clocks were right.

**Cause.** The reader took its drift for a step back, and logged a hold. The voters could refute only a step forward.

**Fix.** One rule serves both ways. A node refutes a step if it has seen none, and had watched for as long as the step is large when the hold began.

**Not chosen.** A witness could allow for slewing during its absence. But it would then miss a true step of 10 minutes after an hour in which the clocks disagreed, and that deletes keys.

**Test.** `sim.TestR41TheVotersRefuteAReaderWhoseClockHasDrifted`, with the mutant `R41/a_step_back_is_refuted`.

**Cost.** The mistaken hold is still logged, and TTLs are refused until a voter's motion follows it. The test allows 500 ms for that. A true step back of a few seconds is now believed at once if its only witness reports it later than it is large, as a step forward already was.
