# With shares, one script spoiled every later backup

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** After [one script](renaming-script-exhausts-every-nodes-memory.md), each full backup was stored and counted as good, and pruning deleted the last sound one. `perch restore` then said that a chunk had an impossible size.

**Cause.** With shares, a backup's chunks are keys and values, and none splits a record. The script's record of the stream had over 64 MiB. The reader had that limit, and the writer had none.

**Fix.** Both have one limit, of 1 GiB, so the backups that 0.11 has already made of such data restore. The old limit kept a damaged size from taking much memory. In its place, the reader's buffer grows only as bytes come, and the size of a chunk's contents is believed only after its checksum.

**Test.** `backup.TestAChunkOfAHundredMebibytesIsRead`. The tester's script restored every key with this fix alone.

**Cost.** A damaged size may have a reader take in up to 1 GiB of the rest of its file before it fails. A node that is restored holds such a record whole.
