# A stopping edge ends a blocking `XREAD` with null, although there are entries

Status: open. No fix has been tried.

Found by [a checked record](../runs/testing-the-fixes-to-c38c3840.md#the-record) of a rolling upgrade.

**How it showed.** An edge got SIGTERM while its node was restarting. An `XREAD BLOCK 700` got null, although 172 entries had been acknowledged before it. A client that asks again from the same id misses nothing.

**Cause, by reading.** `EndBlockedReads` gives null to every blocking read, also to one that no node has yet found empty.

**What to try.** Refuse such a read with `NOLEASE`.

**Test.** `relay.TestAStopGivesNoNullThatNoNodeHasVouchedFor` is expected to fail.
