# Old disks that have gone on alone are not always the side that stops

Status: open.

Old disks with cluster files as old as they are go on alone if they hear no later voter. That breaks [an assumption](../docs/guarantees.md#an-old-disk-from-a-smaller-cluster), and no node can notice it in time.
When the two sides meet, the old one normally stops. The simulator showed two cases in which it does not, each in 4 seeds of 4. Both tests are in internal/sim, and are expected to fail.

**The wrong side stops.** One voter grew to three. It then came back alone on a copy from before, and the operator gave it two new voters. When the sides met, the true voters took the other for a later cluster, and set their data aside.
Their writes are then only in [that data](../docs/operations.md#data-that-is-set-aside). The test is `TestR21ASideThatGrewFromAnOldDiskStopsNoTrueVoter`.

The rule goes by which side has changed its members more often. No rule can always pick the right side: had the two periods of growth come in the other order, each after a restart, both logs would read the same.
Stopping neither side would keep the data in place, but would let an old disk that had changed its members even once serve its own log for good. We did not build that.

**Neither side stops.** Two old disks of five went on together, and then heard the cluster only through one name that their disks took for removed. They still served after 20 s.
They stop once they hear a second voter by another way. The test is `TestR15TwoOldDisksYieldToOneReturnedName`.

A thief with [that name's key](bug-removed-node-keeps-its-key.md) could send the same messages, so to believe them would let one key stop any cluster.
