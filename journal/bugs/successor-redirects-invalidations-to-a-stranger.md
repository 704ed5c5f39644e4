# After SIGUSR2, an edge sent a client's invalidations to another connection

Status: fixed.

Found by a tester of the edge, on real processes.

**How it showed.** A subscriber stayed at the old edge, and its pool's new connections reached the successor. That answered `OK` to `REDIRECT 2`, and no invalidation ever came.

**Cause.** Every edge and node counted its ids from 1, so the id named an unrelated connection of the same user.

**Fix.** Each process counts from a random number below 2^52, so the application gets Redis's error for an unknown id. Ids are longer to type for `CLIENT KILL`.

**Rejected.** To count from the time of the start would keep ids rising, but nodes that start together would have overlapping ranges.

**Test.** `cluster.TestNoInvalidationsAreRedirectedToAStrangerAtAnotherProcess`.
