# A slow transaction holds up writes to another user's key that it reads

Status: open.

**How it showed.** In the simulator, a user sent a transaction that read another user's key and deleted 2,000 keys of its own that were only on disk.
The other user's writes, to that key and to others, stalled for 2.1 s. None failed, and no answer was wrong. It was found while fixing [the same stall by a crafted key](bug-collision-stalls-writes.md).

**The cause.** The transaction must see the key as of its own slot, and a node keeps one value for each key. So the next write to the key waits until the transaction has read the disk.
If that write is on the shared chain, the writes behind it wait too. By the code, a `WATCH` of the key does the same. Both need the right to read the key.

**The test.** `sim.TestASlowTransactionThatReadsAnothersKeyHoldsUpNoOtherKeys` is expected to fail.

**No fix was tried.** It would take a copy of each key that a waiting command only reads, made before the next write to it. That write would then be carried out ahead of an earlier one that marks the same key, which the argument in `gate/many.go` does not allow for. Until then, let users who do not trust each other read only their own prefixes.
