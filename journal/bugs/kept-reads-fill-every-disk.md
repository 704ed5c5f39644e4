# A user who could only read filled every disk

Status: fixed.

Found by a test of full disks at c38c3840, by someone who did not write the code.

**How it showed.** One strict connection sent 1.4 million numbered `GET`s, as an edge does between two writes. After 65 s a majority of voters had exited on disks of 400 MiB.

**Cause.** `needsRoom` let every read through. But a kept read's reply is saved for about 160 s, and `EVAL_RO` saves each new source.

**Fix.** Both are refused once [room is `Low`](expiry-fills-every-disk.md), so they also leave the room for deletions.

**Test.** `kv.TestWhateverIsSavedNeedsRoom` failed for both before the fix.

**Cost.** On disks with under half of their headroom, a read between two deletions of one pipeline is refused at an edge. So is an `EVAL_RO` that must go through the log.
