# A user's key made a manifest that a full disk had cut short count as damaged

Status: fixed.

Found by a tester of the store, on real processes.

**How it showed.** A user wrote keys with seven crafted bytes, and another program filled the disk while a sole voter wrote to its manifest. With the room freed, the node said that its data was damaged, and `perch backup folder` refused it too.
Nothing was really lost. It showed for three torn manifests of three, and for none of three with other keys.

**Cause.** A bad record counts as torn only if no good one follows. The search for that began inside the bad record, which holds each new table's smallest and largest key.

**Fix.** If the bad record's header is plausible, nothing within its length counts, unless its checksum shows that it really ends there (`isWithin` in `store/manifest.go`).

**Test.** `store.TestAKeyThatLooksLikeARecordMakesNoTornManifestDamage` tears such a manifest, and has mutants. `TestADamagedManifestIsNotTakenForATornOne` is unchanged. With the fix, the tester's script tore three manifests, and the node started with its data each time.

**A fault of the first fix.** A second tester spoiled both the checksum and the length of a record in the middle. That passed for a tear, and Pebble deleted 14 of the log's 18 tables before the [chain of batches](../store.md) made the node refuse to start.
As that tester proposed, a record within the bad one now counts if good chunks run from it to the end of the file, and that end is not between two sectors (`endsWhole`). See `TestDamageToAChecksumAndALengthIsNoTornManifest`.
The first test used to cut at every byte, which no full disk does. It now cuts between sectors, with the key at every alignment.

A third tester then cut the power on ext4, which left a manifest at its full length with zeros at its end. A key could forge a chunk that covered those zeros, so the old bug was back for that tear.
As that tester proposed, an end whose last sector is all zeros now counts as torn too (`TestAKeyMakesNoZeroedEndOfAManifestDamage`). With that, two such tears of two did no harm.

**Cost.** Such damage still passes for a tear if the manifest's length is a multiple of 512, as one in 512 is, or if its last record is torn too.

**What the fix does not reach.** A loss of power that keeps a later sector of the last record, but not the one with its header, would still expose such a key. So would any hole in the first chunk of a record that spans two blocks. We have not seen a file system leave such a hole in a file that grows.
