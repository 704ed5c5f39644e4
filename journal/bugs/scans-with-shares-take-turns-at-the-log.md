# With shares, scans take turns at the log

Status: open.

Found by a tester of shares.

**How it shows.** No node had all keys, and regions were 80 to 220 ms apart. One `KEYS` took 0.35 s, and 60 at once took 5.6 s. With whole nodes they took 0.34 s.

**Cause.** `runScan` in `api/server` keeps one of 2 turns, or of 8 for `SCAN`, while `cut.Node.open` logs the scan's own cut. Cuts are not shared.

**Test.** `cluster.TestScansWithSharesWaitForTheLogTogether` is expected to fail.
