# Pops that were put back reversed a queue

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** Twenty pipelined pops got `UNKNOWN`, and the list came back mostly reversed.

**Cause.** Each was pushed from a goroutine of its own, as soon as its outcome was known.

**Fix.** One queue waits for all the outcomes, and pushes the newest pop first: see [putting back](../putting-back.md).
The first build let a departed client's pops go at each MiB, to bound its memory, and a tester found 40 large jobs out of order. They now count toward the queue's own bound.

**Tests.** `cluster.TestPopsThatArePutBackRegainTheirOrder`, `putback.TestLargeStraysRegainTheirOrder` and `putback.TestAnOlderPopWaitsForTheOutcomeOfANewerOne`.

**Cost.** A pop waits for the newer ones in its round. The pops of different holders, and of an edge's different connections, may still change places.
