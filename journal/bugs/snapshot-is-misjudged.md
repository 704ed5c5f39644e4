# A snapshot's progress was undercounted, and only the log said that it did not fit

Status: fixed.

The first was found by [an outside check](../runs/outside-check-16.md#what-failed), and the second by [a test of the core](../runs/testing-core.md).

**How it showed.** On starved cores, a node gave up on a healthy source of data that compressed very well. And a node on a disk that was too small said only that it was fetching a snapshot.

**Cause.** A source must send 32 MiB in 30 s, and those were counted on the wire. The refusal for room never reached the status.

**Fix.** Progress is counted before compression. `/readyz` and `perch status` say how much room is needed, and how much is free. Only the second case was run again on real processes.

**Tests.** `node.TestASnapshotsProgressIsCountedBeforeCompression`, `store.TestARefusalIsReportedUntilASnapshotFits`, `admin.TestTheStatusSaysThatASnapshotDoesNotFit`.

**Cost.** None.

**What is left.** A snapshot still starts over if either end restarts.
