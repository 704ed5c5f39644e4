# A restore can take emptied members of a cluster that holds no leases just then

Status: open.

## How it showed

In seed 27051434 of `TestOperatorSeeds`, two readers of a running cluster were emptied. The operator then repeated an old `perch restore`, whose file named only those two.
Both obeyed, and formed a second cluster from the backup, at the addresses to which clients of the first still come. The simulator stopped the run as a fork.

The new voter had been up for 0.66 s. It was getting reports from a voter and a reader of the first cluster, which showed a ballot and a chosen log that was growing.
[The guarantees](../docs/guarantees.md) say that an empty node refuses `init` and `restore` while it hears from a running cluster. They excuse only one that is cut off or has only just started, so that it cannot know.

## What causes it

`mayFound` in `internal/replica/founding.go` counts a cluster as running only if a peer that it hears holds a lease. A cluster can choose writes while nobody holds one, as for about a second after a majority of its voters restart.
In the seed, voters had been emptied and paused in turn, and no node had held a lease for over a second. An empty node also does not rejoin in that time, so it stays open to the order.

`perch init` passes the same check. Both commands refuse if any node in their file answers that it has the log, so the file must name only empty nodes.

## How to avoid it

Stop the old cluster before you restore, and do not run either command with a file that names only some of a cluster's nodes.

## Which tests show it

`TestRestoreDoesNotTakeANodeThatAClusterWithoutLeasesCalls` in `internal/sim` is expected to fail. In it, the voters restart, and the restore comes between their election and their first leases.
`TestSeedThatRestoresBesideAClusterWithoutLeases` plays the seed.

## What was tried

No fix was tried. Refusing whenever a peer has had a ballot would be safe, but then one node left over from a lost cluster would block the restore, which it must not.
The idea is to refuse also if a peer that is heard has joined since it last started, and does not report that it has lost a majority of its voters. A refusal can cost only time.
That leaves the moment before restarted voters have elected a leader. To close it, a peer would have to report that it hears a majority of its voters, whatever their state.

After a fix, `emptyAMember` in the simulator may still reach the excused case, since it counts the members in a file and not whether they can have heard anyone.
