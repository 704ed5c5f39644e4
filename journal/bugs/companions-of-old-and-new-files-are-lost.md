# A power cut could take a file's checksums, and an earlier release's findings were not missed

Status: fixed, but for what happened to a file before it had checksums.

Found by a review of the journal, which admitted both. Neither has shown on real processes.

**How it would show.** A power cut took the unsynced companion of a sorted file, so [a misplaced block](misplaced-block-gives-wrong-values.md) in that file passed.
Or a node that an earlier release had stopped for good lost its file `FINDINGS`, and started again, since that release left no note of the file in the log.

**Fix.** A companion is synced before Pebble names its file. A start that finds `FINDINGS` without its note writes the note.

**Tests.** `store.TestAPowerCutTakesNoFilesChecksums` and `TestFindingsOfAnEarlierReleaseAreMissedToo`, with three mutants.

**Cost.** One more small sync for each sorted file, and two for one that is ingested. They are made by flushes and compactions, and no reply waits for one. We did not time them.

**What is left.** The scrub gives checksums to the files of a release that made none, and takes their content on trust. Readers that had such a file open check it only from the next start, though the scrub does at once.
To rewrite those files at the upgrade would take the same content on trust, since nothing on the disk says where a block belongs. Only other nodes can tell, and the audit an hour after the start asks them.
Likewise nothing can show a `FINDINGS` that was lost before this release first started.
