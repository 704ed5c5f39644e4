# A read-only script saw a key past its own TIME

Status: fixed.

Found by a test on real processes, by someone who did not write the code.

**How it showed.** An `EVAL_RO` worked for some milliseconds, called `TIME`, and then found a key whose deadline was up to 7 ms before that.

**Cause.** A local script read the clock three times: for its keys, for `TIME` and for `PTTL`.

**Fix.** `TIME` and `PTTL` share one reading. A script that has met or meets a key that is due by then goes through the log, which ends the key.

**Test.** `kv.TestALocalScriptShowsNoKeyPastItsOwnTime` has two mutants.
