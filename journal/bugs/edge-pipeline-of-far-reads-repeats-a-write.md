# A pipeline of far reads outlasted 3 s, and its write repeated

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** With no fault, go-redis sent one `INCR` and 30 reads of keys 150 ms away. It timed out four times, and the counter ended at 4.

**Cause.** A node forwarded a connection's reads one at a time, and the edge kept no deadline for commands at a healthy node.

**Fix.** `relay/deadline.go` has the one rule now: a command is answered within 2.75 s of its arrival, whatever it waits for. Only a long pipeline, of 64 commands or 1 MiB, gets its time afresh with each reply. A scan is exempt while its pipeline has no write.

A node sends far reads through the log together, up to 48 at a time, once one at a time would take 600 ms (`sequence/far.go`). To forward them side by side would let two responders answer in the wrong order.

**Test.** `sim.TestAPipelineOfFarReadsTravelsTogether` and `relay.TestOnlyALongPipelineGetsMoreTimeForItsProgress` fail without their guards. The deadline is an invariant of the relay's seeded tests, and of every edge in the simulator.

**Cost.** A short pipeline that needs over 2.75 s now gets errors, even if its client would have waited. A long one that advances slowly can still outlast a client's time-out.
