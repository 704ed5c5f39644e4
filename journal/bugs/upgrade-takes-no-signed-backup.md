# After an upgrade from c49dba51, no signed full backup was taken

Status: fixed.

Found by a test of the operator's tools on real processes, by someone who did not write them.

**How it showed.** The operator upgraded, and appended `ca.crt` to the key file. A restore then refused the latest full backup as unsigned, until the schedule brought the next. `perch status` had no warning.

**Cause.** A node that came on duty took a new full backup only if the last had no receipt. c49dba51 wrote receipts, but no signatures.

**Fix.** A node that signs also reads the headers of that backup and of the last segment, and takes a new one if either has no signature. That covers a cluster which has just got TLS, and an earlier release that was on duty meanwhile.

At first that need was only in the node's memory. A second test restarted it during the full backup, when the last segment was signed already, and none followed. The heartbeat now carries the need, in a field that earlier releases ignore.

**Tests.** `keeper.TestAFullBackupFollowsObjectsThatAreNotSigned` and `TestTheNeedForASignedFullBackupOutlivesAShift`.

**Cost.** Two short reads at each change of duty. A rolling upgrade may bring more than one extra full backup.

**Limits.** If those reads fail, the next full backup is left to the schedule.
