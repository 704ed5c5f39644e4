# A slow transaction holds up writes to another user's key that it reads

Status: fixed.

Found by the developers, while they mended or reread related code.

**How it showed.** In the simulator, a user sent a transaction that read another user's key and deleted 2,000 keys of its own that were only on disk.
The other user's writes, to that key and to others, stalled for 2.1 s. None failed, and no answer was wrong. It was found while fixing [the same stall by a crafted key](collision-stalls-writes.md).

**The cause.** The transaction must see the key as of its own slot, and a node keeps one value for each key. So the next write to the key waits until the transaction has read the disk.
If that write is on the shared chain, the writes behind it wait too. A `WATCH` of the key did the same. So did another user's `XADD`, which waits for every earlier write.

**The first fix, for other keys,** has since been removed with the chains. The leader already knows which users may be slow, since it gives them chains of their own. It now also notes the keys that such a user's transactions, reads and watches name,
until those are settled (`policy/schedule/holdups.go`). A write that would wait for one of them gets no chain. Nor does a write behind that one on its key or its connection, or an `XADD`.
The other user's slowest write to other keys fell from 2,117 ms to 201.

**Why it is safe.** A chain is written in the log entry, and every node's tracker and gate take it from there. A write may have any chain or none, and the gate lets a read pass a write only if they do share one.
The order of the writes to one key is untouched.

**The tests** are in `internal/lab/sim`: `TestASlowTransactionThatReadsAnothersKeyHoldsUpNoOtherKeys`, `TestASlowTransactionThatWatchesAnothersKeyHoldsUpNoOtherKeys`,
`TestWritesBehindOneThatIsHeldUpHoldUpNoOtherKeys` and `TestAnXaddBehindASlowWriteHoldsUpNoKeys`. Each fails under its mutant in `mutants/chains_test.go`.

**The cost.** The leader keeps a map of the keys in busy users' unsettled transactions, which was not measured. A connection that reads a key whose write has no chain may wait for that write and for the chain's in turn.

**A second reading** found that the fix slowed reads when nothing was slow. One user sent a `DEL` of 600 absent keys, and then twenty `INCR`s a second. Another sent ten `XADD`s a second on the connection that wrote its two hot keys.
Those keys then never returned to the shared chain. In the simulator, the median `MGET` of them went from 47 to 398 ms, and the median `GET` on a shared connection from 44 ms to 1.9 s.
A busy user's commands now count as slow only while those that need the leader's disk are over 125 ms behind, at a guess of 1 ms a key (`Holdups.Load`).
See `TestABusyUserBesideAnXaddKeepsNoReadsWaiting` and the mutant `work/a_user_who_is_only_busy_holds_up_nothing`. While they are that far behind, such reads still pay.
The guess misses a command whose keys the leader has in memory and another node has not. At that node, it would hold up the shared chain as before the fix. We did not try that case.

**The fix for the key itself.** That write still waited, for 2,080 ms. We had thought that it would take a copy of each key that a waiting command only reads.
Instead, the transaction is no longer slow once it is in the log: its keys are [loaded first](../log-order.md). The write now takes no more than 166 ms, as without the transaction.
The test is `sim.TestASlowTransactionHoldsUpNoWriteToAKeyThatItOnlyReads`.
