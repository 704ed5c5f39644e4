# An import that failed destroyed the collection that Perch had

Status: fixed.

Found by a test of the import by someone who did not write it.

**How it showed.** One member over 1 MiB made the import delete a set of 1,000. After Ctrl-C, a list of 300,000 had 18,000 elements and no TTL.

**Cause.** A collection was deleted, written in parts and then given its deadline, all under its real name.

**Fix.** A key that fits in one write is deleted, written and given its lifetime in one `EXECFENCED`. A larger one is built in a spare key (`movein/draft.go`). One more write renames that and sets the lifetime, and only if the spare has as many members as the source had before and after the read. A key that expires in the source meanwhile is not written.

Each user's lane has 32 spare keys of fixed names. A run deletes them when it begins, and tries again for 2 s if it fails. A user needs no right over its own.

**Not chosen.** A spare named after its key needs no rule for rights. But the next run would have to scan all of Perch to find it, and the longest keys leave no room for a suffix.

**Cost.** Perch holds both values of a large collection while it is replaced. Spare keys show in `SCAN` and `DBSIZE`, and those of a run that was killed stay until that user's next `--from` in that lane. A collection of several pages whose size changes while it is read is named, and not copied.

**Tests.** `compat.TestAnImportThatFailsLeavesEachKeyWhole`, `compat.TestMovingInUnderFaults`, `server.TestAnImportMayUseOnlyItsOwnSpareKeys`, and the mutants `import/failed_step_undoes_all` and `import/spare_keys_are_private`.
