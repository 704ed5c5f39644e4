# An SMOVE made a node fork at the upgrade from 4277865

Status: fixed.

Found by a test of upgrades by someone who did not write them.

**How it showed.** A reader that was down during an `SMOVE` replayed it under the new build, logged "the data has forked", and set its sound folder aside.

**Cause.** 4277865 saved the target first, and later releases the source. Nodes hash their changes in order.

**Fix.** An entry of that release saves its target first again.

**Tests.** `kv.TestEntriesOfAnEarlierReleaseChangeKeysInItsOrder`, which also pins the other commands of that release that change several keys.

**Cost.** 6106633 and c38c3840 replay such an entry in the wrong order, so a cluster of 4277865 should not upgrade by way of them.
