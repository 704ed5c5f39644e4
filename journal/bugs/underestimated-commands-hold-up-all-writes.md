# One user's underestimated commands held up all writes for seconds

Status: fixed, at feature level 5.

Found by [a test of collections](../runs/testing-collections-and-memory.md), on `perch dev`.

**How it showed.** A user renames a list of 140,000 empty elements through one node. Within that round trip, it sends a hundred `LREM key 0 ""` for the new key through another.
Each is too much work, and so removes nothing. Another connection's `SET` waited for over 6 s, and got `UNKNOWN`, with five nodes on four busy cores.

**Cause.** The origin finds no key, so its estimates are next to nothing. The log's account then lets the user pass its allowances by 750 ms of nominal work, which is 25 of the costliest commands.
Those took 100 ms each here, three times their price, as each removal walks a leaf of thousands of elements. The origins' spare allowances add about five more.

**Fix.** The 750 ms date from when a stopped command failed. Since level 2 it is deferred, and its origin sends it again with a full estimate. So a write that is no script may now pass its allowance only by one costly command's worth, 33 ms. Scripts keep their lead, since a job queue's calls vary widely, and so do reads that only their origin runs, which cannot be deferred.

**Test.** `kv.TestOneUsersUnderestimatedCommandsDelayOthersLittle`: 2 of 40 run, where 25 did.

**On real processes,** three nodes on four cores of a busy machine, the other user's slowest `SET` took 3.0 s with 0.11, in the one round of four that met the race. It took 0.57 to 0.64 s with the fix, in four rounds of four, and 0.16 to 0.24 s when the same commands were estimated rightly.

**What is left.** Three such commands can still run in a row, and this `LREM` still takes several times its price. A user's endless scripts can still hold the log for their 750 ms.

**Cost.** A burst of over 33 ms of underestimated work is deferred, which costs those writes another trip through the log.

**The test of the account** now runs at the newest level as well as at level 0. It found that the estimate of a `RENAME` lacked the price of listing a small collection, which is mended.
Its bound on one command also failed for four wide set reads and a transaction of `COPY`s. Those had stopped in time: the rest of their charge was a read's entry and the listings, which lie outside the limit on purpose. The test now bounds the listings apart, and the entry is bounded by the command's size.
