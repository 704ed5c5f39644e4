# Behind a proxy, a pop whose client had hung up was lost

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** A worker behind HAProxy hung up 0.6 s before its pop ran, and the job never came back.

**Cause.** A probe took a client for a reader unless one byte drew a reset. A proxy acknowledges that byte, and a late reset looked the same.

**Fix.** The probe is gone. A hang-up before the reply counts as gone: see [putting back](../putting-back.md). Below level 4 the elements are still sent.

**Tests.** `server.TestAClientThatHasOnlyStoppedSendingCountsAsGone`, which replaces the test of the opposite rule, and `TestAClientThatHasHungUpGetsItsElementsIfNoneCanBePutBack`.

**Cost.** A client that closes its sending half and waits, as `nc -N` does, gets an error in place of its elements.
