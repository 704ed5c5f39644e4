# A forbidden read between two writes wedged an edge's connection

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** A node froze for 0.3 s under such a pipeline. Every later command failed, until the edge closed the connection 18 s later.

**Cause.** A read between writes is carried as a write. So the relay took each `NOPERM` as leaving the first copy in doubt.

**Fix.** Such a read has no effect to be in doubt about, so it gets its `NOPERM`. A forbidden write really is in doubt, since the first node may have allowed it. It gets `UNKNOWN`, and the connection is now closed right after that, not 15 s later.

**Test.** `relay.TestAForbiddenReadBetweenWritesIsNotInDoubt` fails without the guard. `TestAForbiddenWriteInDoubtEndsItsConnectionSoon` covers the write.

**Cost.** None.
