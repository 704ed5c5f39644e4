# The simulator excused more stale reads than the documents admit

Status: fixed.

Found by an earlier review of the code.

This was a fault of a test. Two stale reads were found behind it, both with clocks that break their bound, and are fixed.

**How it showed.** [A review](../runs/connection-review.md) found that the excuse for clocks that break their bound unnoticed was too wide in three ways.

**Fix**, in `sim/unnoticed.go`.

| it excused | now |
|---|---|
| Reads of keys that had no stop times. | Only a key that has had a stamped write is excused, also within a read of several keys. |
| All of a read of several keys, other than `MGET`. | A transaction is checked step by step, and an `EXISTS` key by key. |
| A clock that agreed with a majority, even if it should have given way to another voter. | Two nodes are not excused while their own exchanges keep proving them apart. |

**Test.** `TestTheExcuseForClocksIsNarrow`. 2,500 seeds of `TestSeeds` and 600 of `TestDaemonSeeds` found no wrong answer that the wider excuse had hidden.

**What failed.** We first noted a stamp when the simulator saw its entry chosen. That can be a millisecond after the read, and seed 10 failed for it. It is now noted on receipt.

**Second reading.** We read the excuse against the rule that nodes follow, and found no case that it excuses beyond those above. We ran no further seeds for it.

**Third reading.** An excused `EXISTS` that found only some of its keys was not checked, since it does not say which. Now each key is tried as present and as absent, and enough must be possible each way.
That can raise no false alarm: each try is a read of one key, as for any other excused read, and a search that gives up counts in its favour.
`TestEveryExcusedReadIsChecked` asked only that such a read be split. It now gives the check six records, of which three must fail.

## The rest of the excuse

Two nodes were still excused if only a steady link, or a voter's comparison of two readers, showed them apart. The record now keeps each node's last ten exchanges with each voter. It excuses nothing
if any choice among those shows the two apart, and two readers get a second to hear of that. It does not ask which of the two should give way.
`TestReadersThatAVoterHasSetApartAreNotExcused` is now an ordinary test, and `TestNodesThatASteadyLinkShowsApartAreNotExcused` is new. What is still excused is what [cannot be noticed](../details/clocks.md#what-cannot-be-noticed).

The nodes did not meet that demand. Each went by the median of the voters that *it* heard, so two that heard different voters could each leave it to the other. Both cases gave stale reads in every seed, for as long as the cut lasted.

| case | fix | test |
|---|---|---|
| Two readers are 92 ms apart, and one voter hears both. Each is near the other voters that it hears. | A reader gives way if it is over half the bound from the voter that reports the gap. One of the two must be. | `TestR9ReadersThatHearOtherVotersAreCompared` |
| One voter of three hears only one other, and drifts 120 ms ahead of it. It took its own clock for the median of the two. | A node goes on only if a majority of all voters is nearer to it than to the other clock. Two majorities share a voter. | `TestR9VotersThatHearOtherVotersDoNotBothGoOn` |

**Cost.** While one clock is outside the bound and the good ones that are heard are no majority, those give way too, and say that their clocks are bad. Reads of hot keys then wait as if no bound were set.

**Fourth reading.** Readers with right clocks can now give way too, and say that they are bad. One did beside a voter that was 40 ms ahead and a reader that was 80 ms ahead, with a bound of 50 ms.
Two did when their links to one voter were 80 ms longer one way, in opposite directions. No read or write failed in either case. In the second, the slowest read of a hot key went from 85 ms to 140 ms.
