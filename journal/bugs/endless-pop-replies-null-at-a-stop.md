# A pop without a time-out replied null at a stop

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** `BLPOP key 0` replied null when its node or edge got SIGTERM. Redis never does, so a worker that unpacks the reply fails.

**Cause.** A stop ended a wait as a time-out does.

**Fix.** A pop that ends before its time-out gets `TRYAGAIN`. Two tests of the edge's stop expected the null, and were changed.
The first fix kept the null for a pop with a time-out. Two records on real processes then showed a stopping node give that null after 1 ms, while the list had elements.

**Tests.** `cluster.TestAStopGivesNoPopAnEarlyNull`.

**Cost.** A worker whose library does not retry `TRYAGAIN` now sees an error at each stop of its node or edge. The writes behind the pop in its pipeline are refused too. `XREAD BLOCK 0` still replies null at a stop.
