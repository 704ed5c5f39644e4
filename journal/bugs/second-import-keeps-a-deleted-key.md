# A second import keeps a key that the source has deleted

Status: open.

Found by a review of the manual, which admits it. It shows on real processes.

**How it shows.** `perch import --from` copies a ban. The source lifts it, and the import runs again and succeeds. Perch still has the ban. `--compare` names it.

**Cause.** An import writes what the source has, and nothing marks a key as imported.

**What was considered.** Nothing was built. To delete every key that the source lacks would destroy what Perch's own clients have written.
A fix needs a saved list of the imported keys, and a way to tell that no client has written one since. An equal value does not show that, so every write would have to clear a mark, under a new feature level.

**Test.** `compat.TestASecondImportDeletesAKeyThatTheSourceHasDeleted` is expected to fail.
