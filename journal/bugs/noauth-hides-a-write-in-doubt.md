# NOAUTH on a retry hid that a write may have run

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** By reading: a reload takes a login away between two copies of a write. The Go client's error then lacked `ErrUnknown`.

**Cause.** `NOAUTH` counted as a reply that every copy would get.

**Fix.** The Go client and the relay treat it like `NOPERM`.

**Test.** `client.TestAWriteInDoubtStaysSoAfterNoAuth` fails without the fix.

**Cost.** None.
