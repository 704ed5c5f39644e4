# With a keeper down, writes to lately deleted keys are refused

Status: open.

Found by a tester of shares.

**How it shows.** A keeper was down, and the next was 150 ms away. One connection sent 1,000 writes a second, with `SET NX` and `DEL` on 2,000 keys. Up to 22% got `TRYAGAIN`.

**Cause.** By reading: nothing is fetched for a deleted key that still has its entry, and `table.Unpin` removes that while the write queues. Only the queue's head looks again (`hasInputs`), so such fetches run one after another.

**Test.** `cluster.TestWritesToDeletedKeysNeedNoNearKeeper` is expected to fail. [Pipelined reads](shares-refuse-pipelined-reads-among-ttls.md) suffer from the same removal.
