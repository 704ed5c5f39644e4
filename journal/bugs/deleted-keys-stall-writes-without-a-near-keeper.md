# With a keeper down, writes to lately deleted keys are refused

Status: fixed.

Found by a tester of shares.

**How it shows.** A keeper was down, and the next was 150 ms away. One connection sent 1,000 writes a second, with `SET NX` and `DEL` on 2,000 keys. Up to 22% got `TRYAGAIN`.

**Cause.** By reading: nothing is fetched for a deleted key that still has its entry, and `table.Unpin` removes that while the write queues. Only the queue's head looks again (`hasInputs`), so such fetches run one after another.

**Fix.** A write that waits at its origin [holds its keys in the table](../held-keys.md) until it starts. To look again along the whole queue whenever its head lacks a key would have cost nothing at other times, but milliseconds of the loop for each such miss.

**Test.** `cluster.TestWritesToDeletedKeysNeedNoNearKeeper` failed before. [Pipelined reads](shares-refuse-pipelined-reads-among-ttls.md) suffer from the same removal.
