# A node that had just got its lease could name a log of zeros

Status: fixed.

Found by reading, as [a suspicion](../suspected.md). It was never seen on real processes.

**How it showed.** In a test of the server, `LOGID` gave `0000000000000000-000000` while the gate had a lease and the status was older. An import would have failed, or started again.

**Cause.** `LOGID` took the lease from the gate, and the log's name from a status that may be 10 ms old.

**Fix.** It gives `NOLEASE` unless that status also had a lease.

**Test.** `server.TestANodeNamesNoLogByAStatusFromBeforeItsLease`.

**Cost.** `LOGID` is refused for up to 10 ms longer after a lapse.
