# At an edge, a write ran behind a refusal in its pipeline

Status: fixed.

Found by a test of the clients at c49dba51, by someone who did not write the code.

**How it showed.** A tracking client sent `SET a`, `BLPOP`, `GET` and `SET b` while the edge reached no node for 4.5 s. The first `SET` got `TRYAGAIN`, and the second ran.

**Cause.** The receiver waited for a node to track the `GET`'s key. `lookForPause` counted that as the client's time, and ended the refusal after 1 s.

**Fix.** The edge tells its queue while it has a command in hand, whatever that waits for, and no refusal ends meanwhile.
No reply is withheld then either. A first form did withhold, and would have deadlocked an `AUTH`, which waits for the commands before it.

**Test.** `sequence.TestARefusalOutlastsAWaitOfItsHost`, which has a mutant.

**Cost.** None.
