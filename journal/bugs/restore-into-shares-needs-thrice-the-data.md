# A restore into shares needed three times the data, and let go of its hold

Status: fixed.

Found by a tester of backups, who suspected the second part from the code.

**How it showed.** Scheduled backups of a whole voter could not be restored into four shares with a `--scratch` of 2.5 times their size.

**Cause.** The command extracted a file, and kept that while it made a second store and a second file. And each share's pass took a hold of its own, so pruning could run between two passes.

**Fix.** The first store is spread at once. A pinned request keeps its holds until the command ends.

**Tests.** `rebuild.TestAVaultIsSpreadWithoutAFileInBetween` and `TestAPinnedRequestKeepsItsHoldBetweenShares`.

**What is left.** The manual promised twice the largest *share* to any restore into shares. That is impossible for a log from before shares, whose writes may read any key. It now says when it holds.
