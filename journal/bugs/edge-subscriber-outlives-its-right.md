# An edge's subscriber stayed connected when its user lost a right, and missed events

Status: fixed.

Found by a test of the edge by someone who did not write it.

**How it showed.** One reload took a user's right to read, and the next gave it back. Its subscriber to keyspace events missed those in between, and was never closed. One at a node was.

**Cause.** The node closed the edge's connection. The edge took that for a lost node, and resumed where the events were left out.

**Fix.** On each new line, a feed asks which prefixes its user may read (`CLIENT READABLE`). If they cover less than on the last, the edge closes its client. That also covers a move to a node that has not reloaded a new right yet. A node of an earlier release does not say, and is trusted.

**Test.** `edge.TestAListenerEndsOnceItsUserMayReadLess`, which has a mutant.

**Cost.** One more round trip when a feed starts or moves, if the cluster has users.
