# `perch check` passed a file with which the node did not start

Status: fixed.

Found by a tester of the operator's tools.

**How it showed.** With `regoin=` in the S3 location, the check said that the files were good. The restarted voter then exited, and stayed down.

**Cause.** The check repeated two steps of `node.Run`, which had more.

**Fix.** `node.prepare` is all of a start that touches no port and no data, and both commands call it. `keeper.New` now takes what that has read, and cannot fail. Without `--node`, the check reads the location too, but needs no keys for it.

**Test.** `TestACheckRefusesWhatWouldStopTheNode`.

**Cost.** With `--node`, the check needs the node's environment: its keys for S3, and its limit on open files. It cannot tell whether a port is free, or the data sound.
