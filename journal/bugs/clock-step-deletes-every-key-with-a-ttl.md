# A brief step of most clocks deletes every key with a TTL

Status: fixed, from feature level 5.

Found by a review of the known faults, and shown on real processes.

**How it showed.** Two clocks of three stepped a year ahead for 5 s. None of 100 bans of 30 days was left. A sole voter needed only its own clock. By the same cause, `log_max_age` could trim the stream, and on nearly full disks a read hid a key that then returned.

**Cause.** A new time counted as soon as most voters showed it. The leader noticed the jump and withheld closings, but its chores and every write still ended keys by that time.

**Fix.** The log [holds its time](../held-time.md) until the step has lasted, or an operator confirms it. That page has the options and the costs.

**Tests.** `sim.TestR41ABriefStepOfMostClocksEndsNoKey` and the others of R41 cover a sole voter, restarts, takeovers, a lone witness and a correction. `kv.TestNothingThatGoesByTheNewTimeEndsAKeyDuringAHold` has the log's side. Each guard has a mutant: `-run TestMutants/R41`.

Two older tests stepped all clocks and expected that to be believed: `TestAJumpOfAllClocksEndsKeysNoFasterThanTheChore` and `TestKeysAreClosedAgainOnceAllClocksAreSetBack`. Each now runs unchanged at level 4, and at level 5 with an operator who confirms the step.
