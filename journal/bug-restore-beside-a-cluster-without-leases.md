# A restore can take emptied members of a cluster that holds no leases just then

Status: partly fixed.

## How it showed

In seed 27051434 of `TestOperatorSeeds`, two readers of a running cluster were emptied. The operator then repeated an old `perch restore`, whose file named only those two.
Both obeyed, and formed a second cluster from the backup, at the addresses to which clients of the first still come. The simulator stopped the run as a fork.

The new voter had been up for 0.66 s. It was getting reports from a voter and a reader of the first cluster, which showed a ballot and a chosen log that was growing.
[The guarantees](../docs/guarantees.md) say that an empty node refuses `init` and `restore` while it hears from a running cluster. They excuse only one that is cut off or has only just started, so that it cannot know.

## What caused it

`mayFound` in `internal/replica/founding.go` counted a cluster as running only if a peer that it heard held a lease. A cluster can choose writes while nobody holds one, as for about a second after a majority of its voters restart.
In the seed, voters had been emptied and paused in turn, and no node had held a lease for over a second. An empty node also does not rejoin in that time, so it stays open to the order.

`perch init` passes the same check. Both commands refuse if any node in their file answers that it has the log, so the file must name only empty nodes.

## How it was fixed

An empty node now also refuses for 3 s after a peer that it hears has chosen more slots (`noteChoosing`). That takes a majority, so a node that is left over from a lost cluster does not block a restore for long.

## What is left

Voters that have restarted choose nothing for about a second, and for longer if they wait for one that is down. An empty node that hears them in that time still obeys.
Refusing whenever a peer has had a ballot would close that, but then one leftover node would block a restore for good. To tell the two apart, a peer would have to report that it hears a majority of its voters. We have not built that.

To avoid it, stop the old cluster before you restore, and do not run either command with a file that names only some of a cluster's nodes.

## Which tests show it

`TestRestoreDoesNotTakeANodeThatAClusterWithoutLeasesCalls` in `internal/sim` forks without the fix, and has a mutant. In it, the restore comes between the voters' election and their first leases. CI also plays the seed.
`TestRestoreDoesNotTakeANodeThatARestartingClusterCalls` shows what is left, and is expected to fail.

`emptyAMember` in the simulator may reach that case or the excused one, since it counts the members in a file and not whether they can have heard anyone.

## What it cost

An `init` or a `restore` may be refused for 3 s after the old cluster has lost its majority, or after a leftover node has caught up from another. It must then be repeated.
