# A second review of the operator's commands

After [founding](../founding.md), [forced recovery](../forced-recovery.md) and [import](../import.md) were mended, someone who had not written them attacked
them again. Six faults were shown and mended. Each has a test that was seen to fail, and each guard on the server's side has a mutant.

Five of them lie where two commands meet: a restore and an import, a restore and a client, a recovery and an upgrade, a recovery and another, a lost
disk and an init. Each set of seeds ran one command, and the lossy seeds accepted any loss at all.

## What broke

| What the operator did | What happened | Test |
|---|---|---|
| Recovered on an old disk. The new era acknowledged a write and lost power. The absent voter came back, and status asked for `perch recover`. | All disks were now good, but the new write was lost and the old one came back. | `TestR14EraIsRememberedThroughAPowerCut`, `TestSeedsAfterALossyRecovery` |
| Upgraded a cluster in which one process had begun two recoveries. A voter that had missed the second came back. | On real processes, writes from after the recovery vanished at all three nodes, with no command and nothing set aside. | `TestR14ErasOfTheFirstReleaseStayApart` |
| Lost the majority, ran `perch backup folder` on each survivor and restored the highest position, as we advised. | That was a leader that had been cut off, at position 51. The ten acknowledged writes were only at the reader, at position 11. | `TestSalvageKeepsWhatTheShorterLogAcknowledged` |
| Restored a backup that was taken during an import, and ran the import again. | It went on from its place and reported success. The lines that it skipped had their old values. | `TestImportDistrustsAPlaceThatARestoreHasLost` |
| Restored a backup while a node of the lost cluster still ran. | The Go client stated that node's later tick, and all its writes were refused. That lasts for as long as the backup is old. | `TestClientWritesToARestoredClusterBesideALeftoverNode` |
| Ran `perch init` on an emptied member, with a file that named no other member. | A second cluster formed at that address, although the first was calling the node all the time. | `TestInitDoesNotTakeANodeThatARunningClusterCalls` |

## What we chose

**An era is remembered beside the promise.** Whether an era had chosen anything was known only from the checkpoint, which is not synced. After a power cut
a successful recovery looked like a failed attempt, and the next one passed over it. The vote now has the era's first chosen slot, and a node is no witness until that is synced.
Without the first half, 23 of 100 seeds lose the write.

| Option | Why not |
|---|---|
| Infer it from a ballot that is no longer forced. | Writes can be acknowledged under the forced ballot too. |
| Use `Vote.Released`, which is already there. | A slot is released only after it has witnesses, so that is too late. |
| Sync the state once in each era. | The same: the state has only released slots. |

**Old eras get new tags when they are read.** The first release took an era's tag from the process, and told two eras of one process apart by their counts. We now
compare tags alone. Old tags are odd, so new ones are even, and each node derives the same even tag from an old tag and its count. We first meant to treat an era
whose tag equals its parent's as a special case, but that era's children are just as ambiguous.

**`perch backup folder` takes all the folders at once**, and runs phase 1 over them. No rule can pick the best one. Raft's would not do, since a node that catches up
saves old entries under the present ballot.

**A place names its log.** `LOGID` gives the cluster's id and era, and only a node with a lease answers it. An import compares it with its place, and again at its end.
To compare the last line's value would fail whenever that line changes nothing.

**The client ignores a tick that the log has refused**, until that node gives another.

**An empty node that hears a running cluster founds no other.** This narrows the gap and does not close it: a node that is cut off, or has only just started, hears nothing.

## What held

| Attack | Result |
|---|---|
| An upgrade in a forced era, and one after a recovery that only its starter had saved. Real processes. | All three nodes served, with every write and nothing set aside. |
| All three voters rolled back while a reader is away. Simulated. | The reader answers with the lost write, under a lease. This is beyond the assumptions, but the guarantees warned only of five voters. They now name readers. |
| Nodes emptied one by one for a restore. Simulated. | They rejoin the old cluster, as the guide says, and the restore is refused. |

These were only read, and not run:

- A restore onto some of the nodes cannot start until all have it, and the rest then count as another cluster.
- Regions come from the log, whatever a file says. A node without users refuses `AUTH`, so one client's token cannot have two owners.
- An empty node counts in no quorum, so waiting for a lease keeps no majority of good disks from restarting or recovering.
- A backup waits for a status from after its barrier.
- A watch lives in a connection, and a node that keeps its connections through a recovery has kept its log too.

## The tests

- The simulator's ledger had stopped looking at checkpoints from before the first ballot. It now compares those that have the same cluster id.
- One operator seed of 800 added a machine that was down with the data of a failed `init`. The script meant to empty such a machine, but looked only at running ones.
  The node rightly kept its data and never joined. The script now looks at the disk.

## What is left

- **Good disks can still end in two eras that cannot meet.** A recovery finds a change of voters in the log, and then needs a voter that it went on without. If that one had seen
  more chosen, it cannot follow, and `perch recover` does not help. No write is lost, and the way on is a backup from a folder. `TestR14RecoveryThatChangesTheVotersMayStrandThem`
  shows it, and does so without this review's changes too. Of 1,000 recovery seeds, 374 and 709 end in this way; without the era's memory none of 1,500 did, so that may have made it likelier.
  Mending it takes a way to compare the logs themselves. That [has since been done](../bugs/two-good-disks-stranded.md), and the test replaced.
- We first had every node remember its era. That stranded a voter that had not joined (seed 511), so now only those that may be witnesses do.
- Disks of the first release do not record that their era has chosen anything. The guide says to stop nodes cleanly for the upgrade, and to deal first with any that missed a recovery.
- `perch backup --salvage` goes by the commonest cluster id and the highest saved slot, whatever the era. It could prefer a node that a recovery left out. This was not shown.
- An order to recover names no cluster id or incarnation, so one that is held up could give a later process its consent. This was not shown either.
