# The simulator excused more stale reads than the documents admit

Status: partly fixed.

This was a fault of a test, and no wrong answer is known behind it.

**How it showed.** [A review](connection-review.md) found that the excuse for clocks that break their bound unnoticed was too wide in three ways.

**Fix**, in `sim/unnoticed.go`.

| it excused | now |
|---|---|
| Reads of keys that had no stop times. | Only a key that has had a stamped write is excused, also within a read of several keys. |
| All of a read of several keys, other than `MGET`. | A transaction is checked step by step, and an `EXISTS` key by key. |
| A clock that agreed with a majority, even if it should have given way to another voter. | Two nodes are not excused while their own exchanges keep proving them apart. |

**Test.** `TestTheExcuseForClocksIsNarrow`. 2,500 seeds of `TestSeeds` and 600 of `TestDaemonSeeds` found no wrong answer that the wider excuse had hidden.

**What remains.** Two nodes are still excused if only a steady link, or a
voter's comparison of two readers, shows them apart: `TestReadersThatAVoterHasSetApartAreNotExcused` is expected to fail. To judge that, the record would have to repeat the node's own rule. The scenarios for R9, which are excused nothing, cover those cases.

**What failed.** We first noted a stamp when the simulator saw its entry chosen. That can be a millisecond after the read, and seed 10 failed for it. It is now noted on receipt.

**Cost.** None.

**Second reading.** We read the excuse against the rule that nodes follow, and found no case that it excuses beyond those above. We ran no further seeds for it.

**Third reading.** An excused `EXISTS` that found only some of its keys was not checked, since it does not say which. Now each key is tried as present and as absent, and enough must be possible each way.
That can raise no false alarm: each try is a read of one key, as for any other excused read, and a search that gives up counts in its favour.
`TestEveryExcusedReadIsChecked` asked only that such a read be split. It now gives the check six records, of which three must fail.
