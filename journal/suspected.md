# Suspected faults that we could not show

Each of these was admitted, suspected or never attacked. We tried each briefly, once unless the table says otherwise, so a quiet result is no proof. All but the last used real processes on loopback.

| suspicion | what we tried | what we saw |
|---|---|---|
| Two processes on one folder | A second process on a running node's folder: with the same ports, with other ports, and under another name. | Each exited and said why. The first went on serving. We tried no network file system. |
| A folder under another name | A stopped node's folder under another node's name, and under another cluster's. | Both were refused, and the folder still served under its own name. |
| A restore onto some nodes only | Two of three nodes were emptied, while the third was paused or running. Three of five were emptied and given a file that named only them, while the other two ran. | Each restore was refused. We did not try it with the old nodes cut off, which [guarantees.md](../docs/guarantees.md) lists as an assumption. |
| Files that differ in regions | One node restarted with other regions for itself and a peer. | It served, and `perch status` said that the cluster has it in another region. |
| Files that differ in users | One node restarted with the users in another order, and another prefix for one. | Each node enforced its own file, as documented. A user's token was known at both nodes, and not to another user. All nodes had the same data. Nothing warns that the files differ. |
| Long replies that wait | Twenty connections each pipelined 300 writes that return 1 MB, with and without `ONCE`, and read nothing, at `--memory 256MiB`. | No node passed 132 MiB in 18 rounds of 4 s. Before [the leak behind a hang-up](bugs/hung-up-writes-flood-a-node.md) was fixed, one grew to 230 MiB in six. We did not hold up settling meanwhile, nor fill the heap's other shares. |
| `costly-surprises` takes leases | That row of `TestAbuse`, for 10 s, once on four cores and twice on three. | It passed each time. |
| A voter without a lease behind two bad links | In the simulator, one of five voters had bad links for the log to the leader and to each other voter in turn. They carried 1 KiB a second, or were 3 s or an hour late. | In all nine runs it went round them, and held its lease from 30 s to 60 s. We tried no readers, and no links that go bad at different times. |

`LOGID` takes its answer from a status that may be 10 ms old, so a node that has just got its lease might name the era before a recovery. In the simulator, on links of 0.3 ms, we timed how long a node
takes from entering the era to holding a lease, with 32 seeds for each case. That was at least 95 ms for the recovering voters, 49 ms for a voter or reader that restarted later, and 328 ms for one that had been cut off.
No rule ensures those times. An empty voter had its lease 9 ms after its snapshot, so it might just state a cluster id of zero. That names no real log, and would make an import fail or start again. Both are [now refused](bugs/new-node-names-a-log-of-zeros.md).

We ran `BenchmarkOverload/crowd` once, with three nodes on four cores: 2,000 connections of small reads, at three times the node's peak for 13 s. It missed its limit again, as latency was not normal after 20 s.
The node answered at 110% of its peak, refused nothing, stayed at 248 MiB and kept its lease. The wait was in the sockets: their receive queues held up to 540 MiB, and their send queues 1,750 MiB, which drained at a steady rate.
So the connections wait behind their own requests, most of which their sender's kernel still holds. The node could shorten that only by closing them. We changed nothing.

These suspicions proved true: [a low limit on open files](bugs/low-limit-on-open-files.md), [writes behind which a user hangs up](bugs/hung-up-writes-flood-a-node.md),
[writes of many keys](bugs/many-keys-take-leases.md), [a restart with less memory](bugs/restart-loads-every-token.md), [a flood on one slow disk](bugs/flood-outruns-one-slow-disk.md),
[a snapshot that keeps a disk full](bugs/snapshot-keeps-deleted-data.md) and [a flood of hellos](bugs/hellos-evict-a-caller.md).

One more was seen once, in [the check from outside](runs/outside-check-4.md): another user's new connections were closed in the row `every-subscriber` of `TestAbuse`. It has since been [traced and fixed](bugs/one-user-leaves-too-few-connections.md).

In the row `mass-expiry` of `TestAbuse`, on four cores of a machine with a load average of about 100, a lease lapsed in two runs of three, both at 9c4e987 and since.
In the one run whose logs we read, the leader stood still for about 0.25 s as the keys expired. We did not trace it further, or try a quiet machine.
Four later runs, on four cores at a load average of 130 to 210, lost no lease.

Five nodes on one file system of 520 MiB do fill it under a bulk load, but that is not new. They exited in all four runs of 9c4e987, and in three of five of 5f1066c.
Each node counts the whole headroom of 128 MiB as its own, and to it the other four are [other programs](../docs/operations.md#when-disks-fill-up). Their reserves and empty write-ahead logs take 250 MiB before any write.
We then filled a shared file system seven times under load. Each time all five started again on the full disk. None of the acknowledged writes that we sampled was missing, and no `ONCE` write ran twice.

A leader whose cluster waits for a restart still proposes its next tick four times a second, if it hears a majority. We saw 61 such slots after 16 s, and `perch backup --salvage` counts them as slots that its backup lacks.
They stop at 65,536, which takes over four hours. With a build that got there in seconds, the cluster went on both by `perch recover` and by the third voter's return, and that node refused writes for about 2 s more. We changed nothing.

A reading of the everyday path of a write found no fault. With it came four runs on real processes, with 1.7 million checked writes and about 150 faults, on a starved machine.
After some of those faults it took 15 to 38 s until every node took writes again. The logs that we read show stalled disks, but we did not rule out another cause.

A tester of the clients showed a cost of the rule that a failed `WATCH` makes the next `EXEC` reply null. redis-py and go-redis put such a connection back in their pool, and a later caller's unwatched transaction gets the null.
That transaction has had no effect, so the reply is true. We kept the rule: a node cannot tell that caller from one that ignored the error, whose transaction would run without its watch.
The documented blocks for redis-py and node-redis [now end such a watch](bugs/failed-watch-stays-in-a-pool.md).

Two messages may mislead, and we have not changed them. During an ordinary restart, a node points to `perch recover` until it has heard the last voter, since it cannot know that this one will come.
Errors of `perch backup folder` name a scratch folder that is gone by then. [Three others are mended](bugs/unclear-refusals.md).

## The whole of TestAbuse

We ran all 65 rows on 5f1066c, for 10 s each. The three nodes, the offender and the victim shared four cores. The machine's load average was 20 to 416 on 32 cores, and the nodes waited 1.3 to 5.0 s for a processor
for each second on one. No node passed 412 MiB of its 512. 61 rows passed, among them `mass-expiry` and `many-keys`.

| row that failed | why | later runs |
|---|---|---|
| `token-flood` | In 10 s the offender did not fill its share, and so was never refused. No request of the victim failed. | It passed with the documented 20 s. |
| `futile-writes` | [A fault in admission](bugs/futile-writes-crowd-out-a-light-user.md), now fixed. | It failed 2 of 6 before the fix, and none of 7 after it. |
| `sentinel-flood` | [A lease lapsed](bugs/sentinel-flood-takes-a-lease.md). The likely cause is fixed. | It failed none of 6 before the fix, and none of 7 after it. |
| `every-subscriber` | [A handover fails plain clients' commands](bugs/handover-fails-plain-clients.md). That is open. | It failed 4 of 4. |

After those fixes we ran 31 rows once more, without `every-subscriber`, at a load average of about 250 to 320. All passed but `costly-surprises`.
There a third of the victim's writes were refused because a node's disk was too far behind, and 86% of its `SCAN`s failed. No lease lapsed. The disk was shared with much other work, but we did not
find out why the victim was not spared as a light user. Three more runs of that row passed.

Each of seven fuzz targets for input ran for 45 s, and 13 million random commands with extreme arguments went through a connection and the state machine. Nothing crashed or hung.
A node that got SIGTERM with two backups, a status page, two profiles and four clients stalled on it exited cleanly after 9 s.
