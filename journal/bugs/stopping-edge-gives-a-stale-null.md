# A stopping edge ends a blocking `XREAD` with null, although there are entries

Status: fixed.

Found by [a checked record](../runs/testing-the-fixes-to-c38c3840.md#the-record) of a rolling upgrade.

**How it showed.** An edge got SIGTERM while its node was restarting. An `XREAD BLOCK 700` got null, although 172 entries had been acknowledged before it.

**Cause.** The edge made up that null for every blocking read, also for one that no node had found empty. So it did for a blocking pop that waited behind others, and had made no attempt.

**Fix.** The edge sends the read again with 1 ms left, and passes on the node's reply, or `NOLEASE` if none comes. Such a pop gets null only if `EXISTS` finds none of its keys, and otherwise `TRYAGAIN`. An attempt could take an element that the stop then loses.

**Tests.** `edge.TestAStopGivesNoNullThatNoNodeHasVouchedFor` and `TestAStopGivesNoNullToAPopThatHasNotLooked` failed before. The first replaces a test of that name in `relay`. The fake node of `TestAStopEndsTheWaitsInAPipeline` now answers an `XREAD` whose time is up, as a real one does.

**Cost.** One more read for each such client at a stop. In an outage that takes up to 2.75 s.
