# The edge kept each connection's large buffer

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** 1,000 connections each set a value of 1 MB once, and idled. An edge with `--buffers 64MiB` held 1,150 MiB.

**Cause.** A connection reused its slice of words, whose elements still pointed into the grown input buffer after that was refunded.

**Fix.** The slice is not kept if it has pointed into a grown buffer. A subscriber's feed had the same mistake, and drops its words before each read.

**Test.** `edge.TestAConnectionLetsGoOfItsLargeBuffer` fails without the fix.

**Cost.** One more allocation for each command that is read while the buffer is large.
