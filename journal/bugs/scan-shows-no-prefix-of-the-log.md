# A scan among expiring keys showed no prefix of the log

Status: fixed.

Found by the checked record, in 3 of its 10 runs on 97343a99. [The fix of queued reads](queued-read-mixes-two-times.md) had caused it, and no release had it.

**How it showed.** A `KEYS` or `SCAN` listed the keys of some position of the log, but for one whose deadline had just passed. That key's `EXPIRED` came later, behind other writes that the scan did not show.
Redis would give such an answer, but the manual promises a prefix of the log, which a follower of the log can check.

**Cause.** A scan left out the keys that its state's clock had passed, so that it never had to start again for them.

**Fix.** Its first four tries treat them as overdue: the log ends them, and the scan starts again. Only a fifth try leaves them out.
While keys fall due without a break, nearly every prefix has one that is past its deadline. A scan must then show that key, leave it out, or fail. It leaves it out, and guarantees.md says so.

**Tests.** `sim.TestAScanThatMeetsALapsedKeyStartsAgain` fails without it, as the mutant `lapsed/a_scan_starts_again` shows. `server.TestAScanShowsNoKeyBesideOneFromAfterItsDeadline` now goes through one to four lapses.

**Cost.** Among keys that keep falling due, a scan reads its keys up to three more times, and waits for as many more writes.
