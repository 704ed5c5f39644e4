# A restore that got SIGHUP left the data unencrypted

Status: fixed.

Found by a test of security on real processes, by someone who did not write it.

**How it showed.** It left `perch-restore-*/backup`, which restored with no key.

**Cause.** Only deferred calls removed the plain copies, and only SIGINT and SIGTERM let those run.

**Fix.** More signals would not cover SIGKILL or a loss of power, so no readable file has a name (`vault/scratch`). The scratch store is encrypted under a key that only the process has. The backup that it yields is a file with no name, which `extract` links into place once it is whole.
SIGHUP, SIGQUIT and a second SIGINT also remove the folder, and SIGPIPE is ignored. Under `nohup` the command goes on.

**Tests.** `node.TestNoEndOfARestoreLeavesPlainData` sends SIGHUP, SIGQUIT and SIGKILL to both commands.

**Cost.** A pass of AES over the scratch store, not measured. Where a file system cannot link such a file, `extract` copies it, and a SIGKILL during that copy leaves a part of the file that was asked for. The blocks of the nameless file stay on the raw disk, as those of any deleted file do.
