# A restored cluster forgot all but the latest removed names

Status: fixed. It needs a backup at feature level 2.

Found by the developers, who had listed it as a limit.

**How it showed.** A backup's header has 3 KiB for removed names, which is a few hundred. A restored cluster no longer shut out the keys of earlier ones.

**Cause.** The first checkpoint took the names from the header, although the backup's own checkpoint has them all.

**Fix.** It takes them from that checkpoint. Founders of two releases must start alike, so this applies only at a level that no earlier release restores.

**Test.** `store.TestARestoreKeepsEveryRemovedName`.

**Cost.** None.
