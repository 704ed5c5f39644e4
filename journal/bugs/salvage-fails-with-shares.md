# `perch backup --salvage` always failed with shares, once the majority was lost

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** One replica of three was left, with every key. The command said that no node with the other share answered, although that keeper ran.

**Cause.** A node that no majority has answered for 5 s [gives no peer its data](../missed-removals.md), since that peer may have been removed. Only a recovery was exempt. The test of a salvage had two voters of three running.

**Fix.** The command first tells the other nodes which one will gather the backup. Only an administrator can, who could as well download their data. That word holds for a minute, for that one name, and never for a name that a node knows to be removed.
To exempt the nodes of one replica would have let a removed voter's key read its former keepers.

**Test.** `cluster.TestOneReplicaOfThreeIsSalvaged`. `node.TestANodeThatMayMissRemovalsBeginsNoTransfer` now has a word for another name.

**Cost.** The command must reach the keepers' admin ports. A keeper in a dispute [was mended later](salvage-fails-in-a-dispute.md).
