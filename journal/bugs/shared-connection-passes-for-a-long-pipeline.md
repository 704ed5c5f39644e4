# In a stall, an edge took a shared connection's backlog for a long pipeline

Status: fixed.

Found by [a checked record](../runs/testing-the-fixes-to-c38c3840.md#the-record), in which 0.07 to 0.5% of the edges' replies took over 3 s.

**How it showed.** We listed those replies in one more run. All 75 were on connections that many callers share. Single writes got `UNKNOWN` after 3.7 s, when a stock client would have sent them again.

**Cause.** A pipeline was long once 64 commands waited. In a stall, any busy connection gets there, and each reply then gave all of its commands their time afresh.

**Fix.** The 64 must have arrived within 50 ms.

**Test.** `relay.TestABacklogOfSingleCommandsIsNoLongPipeline` failed before.

**Cost.** A client that streams under 1,280 commands a second, and still more than the nodes take, gets errors once it is 2.75 s behind.

**Left as it is.** About half of the 75 waited behind a `DBSIZE` on a connection without writes. A scan may rightly take long, and nothing there can apply twice. After the fix, 21 of 70,439 replies were late, all behind one such `SCAN`.
