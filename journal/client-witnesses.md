# What a client knows of its cluster

**The problem.** An edge or Go client is given only addresses. Three things could lead it to the wrong log, where its writes were lost and its reads were old:

1. It started while only a stray node answered, and that node could not tell that it was stray.
2. A backup was restored at enough of its addresses, as in a drill, and it was cut off from its own nodes for 2 s.
3. Nodes came back on old disks and served, since nothing on their side showed that they were old.

## The first choice

| option | outcome |
|---|---|
| Demand the name, or a majority of the list. | This was the plan. It stops every unnamed edge from starting while its region is down, which works today. And the name admits a drill, which has the same one. |
| Demand evidence of any kind. | Chosen. A majority of the list answers as one cluster, or is in one node's cluster file. The name counts too, but not for a restored cluster, nor for a node whose file lacks most of the list. |

The old rule asked for evidence that a node was stray, and used it when there was none. Now only an unnamed client with aliases in its list waits for a majority.
The name comes from `--cluster`, or from a `ca.crt` that `perch certs` made. A company's authority names no cluster.

A wrong guess: we first asked for more than half in every case. `TestClientWritesToARestoredClusterBesideALeftoverNode` then failed, since the leftover reader's file had both addresses and the restored node's only one.
So half will do if every listed node answers, and with the same name.

A choice that never had a majority used to yield to more nodes. That was a way to a copy with no operator. Now such a client uses neither cluster, and says so.

## Restores

To a client that is cut off, a drill is a move to new machines. So it follows only at SIGHUP or `Bond.FollowRestore`, and then chooses as it would at a start.
SIGHUP also reloads certificates, often from a timer. So the word is spent if the old cluster answers with a lease within 2 s, and lapses after 10 s.

We considered following by itself when every listed address has been restored. A list of one address makes that a drill again.

## Old sides

The client remembers the highest position that a leased node has told, as ZooKeeper's clients remember a zxid. It comes from the `INFO` that an edge already asked for every second, so a read does nothing new.
A Go client used to ask every 10 s, and now asks every second while it is in use.

| option | outcome |
|---|---|
| Refuse any node below the highest. | Under steady writes, that is every node but the quickest. |
| Refuse only leased nodes. | An old disk starts with no lease. The client would connect then, and the commands that wait there would get old answers a second later. |
| A node owes the highest of an earlier moment. | Chosen. A new connection waits for the highest as of its first answer, which a follower reaches within its lag. A leased node in use has 2 s. |
| Compare within an era only. | It misses the recovery of an old disk beside a removed voter. A recovery from good disks loses nothing, so the comparison holds across eras. |

Another wrong guess: a debt that was overdue was raised before it was checked. A healthy node that is asked only every 10 s then failed against the position of that instant. `TestAFollowerThatIsSeldomAskedIsNotRefused` holds that.

**Measured** on `perch dev` under 2,000 writes a second, on four cores of a busy machine, in turn with a24aee12. An edge that lists all five nodes took 103 and 92 ms to start, against 109 and 86 (medians of 60 starts). It refused no node.
With its own node frozen nine tenths of the time under a flood of writes, and 680,000 positions behind, an edge gave no error and no wrong answer in 12,000 writes and reads, and went back to that node afterwards (one run).
On real processes, a24aee12 read old data both after a drill with a cut and after a rollback of all voters. The new edge refused in both, and served 2.0 s after SIGHUP.

**What stays.** A client knows positions as of about a second ago, and nothing after its own restart. An old side that takes enough writes from others passes the highest, so the client [also keeps the log's digests](bugs/edge-trusts-an-old-side-that-has-caught-up.md).
No rule here guesses which side is true: the client only declines to go back.

**Tests.** The tests of package `logid` were rewritten for the new rule. `node.TestAnEdgeUsesNoOldSide` runs real nodes on old disks behind an edge.
The outside script `edge-subscriber-is-deaf-after-a-restore` restores a cluster under a running edge. A copy that also sends SIGHUP stands in for it.
