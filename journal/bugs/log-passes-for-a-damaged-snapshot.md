# A log beside a damaged snapshot passed for all that its node had

Status: fixed.

Suspected by a reading of the operator's tools, by someone who did not write them. Shown in a Go test, and not on real processes.

**How it showed.** A store with 11 slots took a snapshot of 100, and its state's manifest was then damaged. `OpenLogCopy` gave a whole log that ended at slot 11.
`perch backup folder` would count that folder as a whole voter's, and so could leave out its warning that writes may be missing.

**Cause.** With no checkpoint from the state, it went by the one that the log has for a redo. A snapshot drops the entries that it covers, and leaves that note. A gap shows this only if an entry follows the snapshot.

**Fix.** The note counts only if the log has an entry at or after its slot. Otherwise the folder is refused as damaged. That also covers folders of earlier releases, which renewing the note at a snapshot would not.

**Test.** `store.TestALogDoesNotStandForASnapshotThatIsDamaged`, with a mutant.

**Cost.** None. Such a log holds no write.
