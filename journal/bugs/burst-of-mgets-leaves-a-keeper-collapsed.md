# With shares, one burst of `MGET`s left a node collapsed

Status: fixed.

Found by a tester of overloads.

**How it showed.** A node answered 857 `MGET`s of 200 keys a second. After 1,000 came at once it answered about 25, refused none, and had not recovered 45 s later.

**Cause.** Foreign keys were fetched without a bound, and evicted while their read waited for a builder. The read then fetched them again one by one, holding that builder.

**Fix.** [Fetched values belong to their request](../held-keys.md), and no builder waits for a keeper. A read that finds no room for its keys within 2 s is refused.

**Test.** `cluster.TestABurstOfMGETsThatOverflowsTheTableTakesAFewRoundTrips`. Before, no read was answered in a minute.
