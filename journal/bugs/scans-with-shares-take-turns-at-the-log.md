# With shares, scans take turns at the log

Status: fixed.

Found by a tester of shares.

**How it shows.** No node had all keys, and regions were 80 to 220 ms apart. One `KEYS` took 0.35 s, and 60 at once took 5.6 s. With whole nodes they took 0.34 s.

**Cause.** `runScan` in `api/server` keeps one of 2 turns, or of 8 for `SCAN`, while `cut.Node.open` logs the scan's own cut. Cuts were not shared.

**Fix.** A scan that has ended leaves its cut to those that wait (`cut/spare.go`). One takes it if it follows that scan's own barrier. The last of them lets it go.

To open a cut before taking a turn would have cost each scan a slot and every keeper a snapshot. To share one at the same time would have put one user's `SCAN` behind another's long `KEYS`, since a keeper answers a cut's requests one by one.

**Test.** `cluster.TestScansWithSharesWaitForTheLogTogether` failed before. `cluster.TestAScanTakesNoCutFromBeforeItsBarrier` has a mutant.
