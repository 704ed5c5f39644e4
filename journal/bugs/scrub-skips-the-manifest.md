# The scrub skipped the manifests and the write-ahead logs

Status: fixed.

Found by a check of damaged disks on real processes, by someone who did not write the store.

**How it showed.** A flipped bit in a running node's manifest went unseen until a start, a backup or a snapshot. At a backup the node then exited with "check the disk and its free space", and did not repair itself.
Such damage could gather on several voters, and all show at one power cut.

**Cause.** The scrub read only sorted files.

**Fix.** The store keeps a checksum of all that Pebble has written to each open manifest. The scrub compares the files with it, and so does each backup or snapshot. That also finds a manifest that is cut short, which a start would take for a torn one.
Before each pass but the first, the scrub flushes the write buffers. So no node relies on one write-ahead log for longer than a pass and its rest.

**Tests.** `store.TestARunningNodeFindsADamagedManifest`, with a mutant, and `TestDamageToAWriteAheadLogDoesNotOutlastTheScrubsRest`.

**Cost.** Two more flushes an hour, which a nearly full disk skips. A sole voter with a damaged manifest now stops at the next pass, where it used to run until its next start.
