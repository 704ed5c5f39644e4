# A copy from before the upgrade served old data in view of the cluster

Status: fixed.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it showed.** A sole voter's folder from 4277865 is copied. The cluster promotes two readers, and is upgraded by way of 6106633. The copy goes on behind a cut, and removes those two.
15 s after the cut healed it still read an old value and took writes, in 3 runs of 3.

**Cause.** 6106633 gave the folder a random secret, so the copy could check no signature. It takes no word from names that it has removed. An emptied folder had the same effect.

**Fix.** Every voter signs a second time, with the secret that such a copy derives from the node's key. It heeds only its own folder's signatures, or an emptied voter would yield to its earlier folder.

**Cost.** One more entry for each voter after a change of members. The book of 32 signatures has one more for each name, so it remembers fewer folders that were replaced.

**What stays.** If the node's key was replaced too, the copy hears only [what a removed key could send](../two-sides.md#what-stays).

**Test.** `sim.TestR15AnOldDiskYieldsToReturnedNamesWithoutASharedSecret`.
