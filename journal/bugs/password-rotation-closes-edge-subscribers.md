# A password's rotation closed edge subscribers that had the new password

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** A subscriber logged in again with the new password. It was closed when the old one was removed.

**Cause.** Its feed kept the login that it began with.

**Fix.** A feed uses its connection's present login for each new node.

**Test.** `edge.TestAFeedTakesItsConnectionsNewPassword` fails without the guard.

**Cost.** None.
