# An I/O error late in a start ended in a panic

Status: fixed.

Suspected in a review of c38c3840, and then shown on real processes.

**How it showed.** The last listing of a database's folder failed with `EIO`. All 20 such starts panicked, in three ways. All 20 now end with a sentence and status 1.

**Cause.** Pebble lists the folder at the end of its `Open`, when a compaction may be running. On a failure it frees what that is using.

**Fix.** `failFastFS` also stops the node at a failed listing, renaming or closing, before Pebble hears of it.

**Tests.** `store.TestAFailureToListOrRenameStopsTheNodeBeforePebbleHearsOfIt`, with a mutant.

**Cost.** None.
