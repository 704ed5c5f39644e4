# `perch restore` failed if the cluster file had more than about 200 nodes

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** With one voter and 250 readers in the file, the voter answered `431 Request Header Fields Too Large`.

**Cause.** The order that founds the cluster lists all its members. It went in an HTTP header, and the admin port takes 8 KiB of those.

**Fix.** The order is the first line of the body, before the backup. It has the same limit as that of `perch init`, 1 MiB.

**Test.** `admin.TestABackupIsStagedForAClusterOfAThousandNodes`, which fails without the fix. Two tests in `node` that send a backup by hand now put the order in the body.

**Cost.** `perch restore` and the nodes that it restores must both have this change.

**Second reading.** We found no fault. The two changed tests only move the order, and assert the same. The case that first showed the bug stays quiet.
