# The guide left a moved voter with a certificate for its old host

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** The tester followed "Lose the majority" word for word, with TLS, and moved a voter to another host. Peers accepted it, but clients and the commands refused its certificate.
With one more voter gone, `perch recover` would not go on. Nothing was lost.

**Cause.** The guide lacked a step. `perch certs` makes only the certificates that are missing.

**Fix.** The guide and the command's help now say to pass `--renew` when a node's hosts change. The tester's control runs did that, and got back every acknowledged write.

**Test.** There is none, since no behaviour changed.

**Cost.** None.
