# After a restore, an edge's subscriber stayed connected and heard nothing

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** An older backup was restored within 3 s. The subscriber heard 0 of 20 later messages, and still got its `pong`.

**Cause.** Its feed resumed at a position of the old log, which the new one had not reached.

**Fix.** A feed knows which log its position belongs to ([the rule](edge-mixes-nodes-of-two-clusters.md)). If that changes, a subscriber is closed, and a client that only tracks has all its keys invalidated.

**Test.** `edge.TestASubscriberEndsWithItsLog` fails without the guard.

**Cost.** A forced recovery closes an edge's subscribers even if it has lost nothing.
