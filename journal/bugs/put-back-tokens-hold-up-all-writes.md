# One user's small pushes held up all writes for seconds

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** A user popped 250,000 elements, and then pipelined pushes whose tokens looked like a put-back's. Another user's writes took 2 s.

**Cause.** Each push walked the whole history for a receipt that it lacked.

**Fix.** The history has an index, which is built when a push first needs it. Its verdicts and charges are those of the walk, so this needs no level.

**Tests.** `putback.TestTheIndexJudgesAsAWalkWould` and `TestAPushWithAnUnknownReceiptLooksAtNoEvent`.

**Cost.** The index of a full history takes about as much memory again, until half of it is forgotten.
