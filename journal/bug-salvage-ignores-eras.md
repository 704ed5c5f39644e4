# `perch backup --salvage` could copy the side that a forced recovery had left out

Status: fixed.

**How it showed.** A voter had 100 writes that a recovery on an old disk went on without. With that voter and one of the recovered ones running, the command copied the first,
and so lacked every write since the recovery.

**Cause.** `salvageSource` compared only how far the nodes had saved. Slots of different eras cannot be compared.

**Fix.** A node's status has its era, and how much that kept. The command passes over a node whose era another has replaced (`replica.Side.Replaces`). A recovery that chose
nothing replaces nothing. The command names each node of another era, and says how to get its writes.

**Tests.** `admin.TestSalvagePassesOverTheSideThatARecoveryLeftOut`, with the mutant `salvage/replaced_side_is_passed_over`, and
`node.TestBackupsOfAForkedClusterTakeTheSideThatWentOn`.

**Cost.** Two more fields in a node's status, `era` and `kept`.

**Second reading.** A recovery may choose only slots that it found, and then be overruled by the old era. Given the status of such a node and of one that went on, the command took the first.
[The same mend](bug-backup-folder-across-eras.md) covers it, and the test has the case. If an old era rose before an old disk lost it, the command now takes the node that has saved the most, and names the other.
A status has no lineage, so of two eras that have both written the command still takes the one that ranks higher. After an old disk that may be the lost one, and only its note tells of the other.
