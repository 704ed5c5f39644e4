# Flushed keys came back at a keeper whose disk had stalled

Status: fixed.

Found by a tester of shares, on real processes.

**How it showed.** A keeper's syncs stalled for some seconds around a `FLUSHALL`, while clients looked up absent keys of other shares there. It then served every flushed key again, for good. A later `INCR` took the old value as its input, and so gave it to every node.

**Cause.** A flush swaps in an empty table, and the disk keeps the old keys until the flush is saved. The store read the disk once the table had evicted anything, and assumed that it could evict nothing so early, since all writes are pinned.
Shares broke that: facts of other shares enter the table unpinned. The same miss read common keys and pages, on which the applier would have forked, and the cataloguer could publish the old files.

**Fix.** The assumption is now the rule. A view remembers the slot of its `Clear`, and is complete for as long as the table has unpinned nothing from that slot on (`view.hasLostNothing`), whatever it has evicted.
Only a save unpins. So no read, and no catalog, can reach the disk before that has the deletion. Facts are still evicted meanwhile, so a stalled disk costs no memory.

`store/invariants.go` asserts that misses and catalogs go only to files that have the `Clear`, and that the save of its slot does delete every key. `kv/invariants.go` asserts that no change or page that is held back outlives a flush or its slot.

**Tests.** `store.TestClearedKeysStayAbsentWhileTheDiskStillHasThem` covers spread keys, common keys, pages and the catalog. It and `TestAClosedTableSaysNothingOfAClearedView` each have a mutant. [The seeded search](../bubble.md#with-shares) finds the bug when the fix is taken out.

**Cost.** None for a read that finds its key. A miss at a node with more data than memory takes one more atomic load.

**Rejected.** To pin facts until the flush is saved would let reads grow the table without bound. To refuse them would fail all reads of other shares for as long as the disk stalls.
To begin each cleared view with an empty catalog would hold its unpinning back for the files, even where all data fits in memory.
