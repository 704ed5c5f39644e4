# The manual's steps for moving a node never passed `--can-stop`

Status: fixed.

Found by a tester who followed the manual on real processes.

**How it showed.** Step 1 changes the node's addresses in every cluster file, and step 2 restarts another voter. `--can-stop` looked for the first node where it did not yet run, and refused for ever.

**Cause.** The steps were written before the check was. The check is right: it has no evidence of a voter that it cannot reach.

**Fix.** The steps keep the old file for that one question, and ask before the move itself too. To try the address in the log would not do, since the log has only peer addresses, and no admin ports.

**Test.** `cluster.TestCanStopNeedsTheOldFileUntilANodeHasMoved`.

**Cost.** None.
