# A pop without a time-out replied null at a stop

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** `BLPOP key 0` replied null when its node or edge got SIGTERM. Redis never does, so a worker that unpacks the reply fails.

**Cause.** A stop ended a wait as a time-out does.

**Fix.** Such a pop gets `TRYAGAIN`. One with a time-out still gets null, which its caller expects. Two tests of the edge's stop expected the null, and now give their pops a time-out.

A record on real processes then showed a stopping node reply null to a pop that had waited in line, and made no attempt, although its list had elements. That gets `TRYAGAIN` too, as it did at an edge.

**Tests.** `cluster.TestAPopWithoutATimeOutIsRefusedAtAStop` and `server.TestAPopThatEndsInLineRepliesNullOnlyIfItsKeysAreAbsent`.

**Cost.** The writes behind it in its pipeline are refused too. `XREAD BLOCK 0` still replies null at a stop.
