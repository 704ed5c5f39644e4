# An edge could pass on `NOPERM` for a write that had run

Status: fixed.

Found by reading, in a test of the clients at c49dba51. It was not shown on real processes.

**How it would show.** An edge sends a write again to a second node, where its user loses the right while it waits. The client gets `NOPERM`, although the first node may have run it.

**Cause.** The edge turns a denial of a write in doubt into `UNKNOWN`, but knows it by the words `NOPERM User`. That one error began otherwise.

**Fix.** It now begins so too, which older edges also understand.

**Test.** `server.TestLostRightsAreWordedAsAnyDenial` holds only the wording.

**Cost.** None.
