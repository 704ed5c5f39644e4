# An edge's connection hung behind an XREAD that the edge had failed

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** The edge's only node froze for 0.3 s. A blocked `XREAD` got `NOLEASE`, and the next `PING` got nothing.

**Cause.** The read's deadline had long passed, so the first suspicion failed it. The node went on blocking, with later commands behind it.

**Fix.** A blocked read's time counts from its line's last sign of life. A line is closed when a slow read on it fails, or all of its commands have. A blocked read has its line to itself.

**Test.** `relay.TestNothingWaitsBehindABlockedReadThatHasFailed` fails without the guard.

**Cost.** A write that is pipelined behind a blocked read waits for it, as in Redis. A node gives the read up after 3.2 s instead.
