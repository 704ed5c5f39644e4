# A user's key made a manifest that a full disk had cut short count as damaged

Status: fixed.

Found by a tester of the store, on real processes.

**How it showed.** A user wrote keys with seven crafted bytes, and another program filled the disk while a sole voter wrote to its manifest. With the room freed, the node said that its data was damaged, and `perch backup folder` refused it too.
Nothing was really lost. It showed for three torn manifests of three, and for none of three with other keys.

**Cause.** A bad record counts as torn only if no good one follows. The search for that began inside the bad record, which holds each new table's smallest and largest key.

**Fix.** If the bad record's header is plausible, nothing within its length counts, unless its checksum shows that it really ends there (`isWithin` in `store/manifest.go`).

**Test.** `store.TestAKeyThatLooksLikeARecordMakesNoTornManifestDamage` cuts such a manifest at every byte, and has a mutant. `TestADamagedManifestIsNotTakenForATornOne` is unchanged. With the fix, the tester's script tore three manifests, and the node started with its data each time.

**Cost.** Damage to both a record's length and its other bytes can now pass for a tear, if the header stays plausible. The [chain of batches](store.md) still notices writes that are missing from the middle, but only after Pebble has deleted the tables that the dropped records named.
A second tester showed that with three bad bytes. The node refused to start, with and without the fix, and no tool reads such a folder. But without the fix, a repair of those bytes by hand still worked.
We kept the fix, since the old bug took no damage at all. That tester proposed to count a record within the bad one if good chunks run from it to the file's end. A key could arrange that too, and we did not try it.

**What the fix does not reach.** A loss of power that keeps a later sector of the last record, but not the one with its header, would still expose such a key. So would any hole in the first chunk of a record that spans two blocks. We have not seen a file system leave such a hole in a file that grows.
