# A node that found damage while it was stopping forgot the SIGTERM, and went on running

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** The scrub met a flipped bit during a clean stop. The node started again to repair itself, and 30 s after the SIGTERM it held a lease.

**Cause.** On damage a node replaces its process with a new one. It did not look whether a signal had come, and the new process knows nothing of it.

**Fix.** It first stops catching signals, so that a later one ends the process, and then looks whether one has come. If so it exits with status 1 and says what it found.
The damage is noted on the disk, so the next start repairs the node.

**Test.** `TestDamageStartsANodeAgainUnlessItWasToldToStop` in `cmd/perch`, which fails without the check.

**Cost.** A restart for damage waits 0.1 s, for a signal that is on its way.

**Second reading.** We read both ways to a restart, and each looks for the signal. The case that first showed the bug stays quiet.
