# A small node loaded the large nodes' whole window

Status: fixed.

Found by a tester of shares, on real processes.

**How it showed.** A reader of 256 MiB joined nodes of 12 GiB that had taken 500 MB of writes. It took 607 MiB to join, and as much at its next start.

**Cause.** The log sizes the window for the smallest member, but only from the first tick that knows of that member. Until then, and until both halves have turned over, a node held all of it in memory.
So did one that restarted with less memory, or caught up through log from before it was counted.

**Fix.** Each half has a room: what it would have if this node were the smallest, and 4 MiB for the slot that fills it. A half that outgrows its room moves what it has to a scratch file, and goes on empty (`window/spill.go`).
That one rule serves a load and a running window. The file is a hash table that is only appended to, with 4 MiB of buckets and filters in memory. It goes when its half is dropped. Sizes count as before, so no result changes, and no feature level is needed.
The reader now takes 162 MiB.

If the disk cannot [spare the room](spill-fills-the-disk.md), the rest stays in memory, and the node passes its bound as before. If the file is damaged, the node stops, and its next start loads the saved window again.

**Tests.** `window.TestNoResultDependsOnTheRoom` compares a small window with an unbounded one, through restarts, flushes and a full disk. `TestADamagedSpillStopsTheNode` and `kv.TestARestartWithLessMemoryKnowsAllOfTheWindow` do what they say. Seven mutants rest on these.

**Cost.** Only a node that has inherited too much pays: up to about 512 MiB of disk, and a few reads of that file by the applier for a key that is in it. That ends when the window has turned over twice.

**Rejected.** To keep only the records on disk would leave the index and the marks, which take over 100 MiB for small writes. To look keys up in the saved state would need another format, since that has them by slot. To refuse the start would keep a small node out until further writes came.
