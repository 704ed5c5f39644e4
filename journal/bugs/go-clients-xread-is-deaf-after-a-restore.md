# After a restore, the Go client's blocking `XREAD` missed the new entries

Status: fixed.

Found by a test of the Go client by someone who did not write it.

**How it showed.** An older backup was restored while an `XREAD BLOCK 5000` from `$` waited. Twenty writes followed, and the read got null.

**Cause.** Only writes were kept from going to another log. The read's retry took the old log's position along.

**Fix.** A blocking `XREAD` fails once its log has changed, as it does at an edge.

**Test.** `client.TestABlockedReadDoesNotTakeItsPositionToAnotherLog` failed before.

**Cost.** It also fails after a recovery that lost nothing.
