# A restore could take emptied members of a cluster that holds no leases just then

Status: fixed.

Found by the developers, with the simulator's random seeds.

## How it showed

In seed 27051434 of `TestOperatorSeeds`, two readers of a running cluster were emptied. The operator then repeated an old `perch restore`, whose file named only those two.
Both obeyed, and formed a second cluster from the backup, at the addresses to which clients of the first still come. The simulator stopped the run as a fork.

The new voter had been up for 0.66 s. It was getting reports from a voter and a reader of the first cluster, which showed a ballot and a chosen log that was growing.
[The guarantees](../../docs/guarantees.md) said that an empty node refuses `init` and `restore` while it hears from a running cluster. They excused only one that is cut off or has only just started, so that it cannot know.

## What caused it

`mayFound` in `internal/replica/founding.go` counted a cluster as running only if a peer that it heard held a lease. A cluster can choose writes while nobody holds one, as for about a second after a majority of its voters restart.
In the seed, voters had been emptied and paused in turn, and no node had held a lease for over a second. An empty node also does not rejoin in that time, so it stays open to the order.

`perch init` passes the same check. Both commands refuse if any node in their file answers that it has the log, so the file must name only empty nodes.

## How it was fixed

An empty node refuses for 3 s after a report from any peer that has had a ballot (`noteCaller`). It no longer judges whether that peer's cluster runs.
The refusal names the callers, and says to stop them or to let the node rejoin. No message or format has changed.

A node that has heard nobody for 3 s still obeys, as the guarantees say. It has nothing to go by.

## Attempts that fell short

The first fix refused only after a peer had chosen more slots, so that a node left over from a lost cluster would not block a restore. But voters that have restarted choose nothing for a second,
and for longer if they wait for one that is down. An empty node that heard them in that time still obeyed.

We then considered counting the callers, or having each report whether it hears a majority. Neither is enough. After a power cut, the first voter that is back is alone, and has no majority, just like a leftover node.
Only the operator knows which it is.

A tester of the second fix got past it on real processes, in ten runs of ten. The new file gave old names to new machines, while the old nodes still ran. The emptied node heard the new ones answer,
and so took the old ones' reports for those of dead processes. Those reports now count too (`TestRestoreDoesNotTakeANodeThatTheNamesakeOfAFounderCalls`, with a mutant).

## Which tests show it

These four in `internal/lab/sim` fork without the fix. Three mutants weaken it: to callers with a lease, to two callers or more, and to callers that are heard at that moment.

| `TestRestoreDoesNotTakeANodeThat…` | the restore comes |
|---|---|
| `AClusterWithoutLeasesCalls` | between the voters' election and their first leases |
| `ARestartingClusterCalls` | before their election |
| `TheFirstVoterBackCalls` | when one voter has waited a minute for the others |
| `AClusterHasJustCalled` | a second after all the voters have crashed |

`TestRestoreGoesOnOnceALeftoverNodeIsStopped` does what the refusal says. So does `TestRestoreNamesTheSurvivorThatIsInTheWay` in `internal/node`, on real processes.

Two tests restored beside a running leftover node, which is now refused. `TestAnInterruptedRestoreIsFinishedOnlyByItself` stops it for each restore that must work, and demands the refusal while it runs.
In `TestOperatorSeeds` it runs as before. If the last attempt is told to stop that node, the operator does so, and one of the next two must work. In seed 31000830 a delayed report outlived the leftover, and refused the first.
The leftover runs again before any client or change of members.

`emptyAMember` could also fail on the excused case, since it only counted the members in a file. It now loses an order if every node of the file last told the command that it is empty,
and the node that gets it has had time to listen, but has had no message from the cluster for 2.5 s. The simulator records those messages by itself. Every other order arrives, and files with only one member, which it used to skip, are now tried too.

## A review of those tests

A tester who had not written the changed tests found them weaker than they needed to be, and prescribed what they now do.

- The interrupted restore had stopped the leftover for good, and the operator of `TestOperatorSeeds` had stopped it before any refusal. Both met it less often than before the fix.
- `emptyAMember` excused more than the guarantees do. It took a half-formed node for an empty one, kept a node's old answer, and counted only the reports that the fix itself counts.
- Any refusal that named the leftover was accepted. The run now fails unless the leftover has called the refusing node within 3.5 s.

The tester also found three more bugs: [a race with a node's start](init-races-an-emptied-node.md), [a staged backup that held up a rejoin](staged-backup-holds-up-a-rejoin.md) and [a repeat that found a node busy](repeated-restore-finds-a-node-busy.md).

## What it cost

A node that is left over from a lost cluster blocks an `init` or a `restore` of the nodes that it calls, until 3 s after it is stopped or cut off. That takes the same cluster name, and their old peer addresses.
The refusal comes after the backup has been sent to the voters, so the repeated command sends it again.

A later reader checked the changed tests again. They were as strict or stricter, but for orders to a node that only a leftover calls, which the simulator had begun to drop. It delivers those again.
