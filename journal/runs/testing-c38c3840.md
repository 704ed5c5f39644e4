# Three tests of c38c3840

Each took about an hour, on real processes, and was by someone who had written none of the code. Each find has its page among [the bugs](../bugs/README.md).

## The core, with a checked record

One find: [a snapshot crawls on a lossy link](../bugs/snapshot-crawls-on-a-lossy-link.md). No complete record showed a new lost write, stale read or fork.

The recorder gained Sentinel clients, tracking, several users, old and reused tokens, blocking pops, keys that fall due, imports, backups, power cuts, full disks and a rolling upgrade.
It does not reach the bugs of backups, or those that need great size. Most runs shared four cores with another, so their times are no evidence.

| run | verdict |
|---|---|
| All kinds of request, with faults, imports and backups | Failed 17 checks, as the known bugs said that it should. |
| All kinds, with power cuts and full disks | Failed 13 of those, and no other. |
| No clock bound; a pause and a cut of three minutes | Failed: an edge closed a connection whose write had been in doubt for 18 s. |
| A sole voter with two readers | Passed. |
| Floods, mixed memory sizes and backups | Failed: after a forbidden write, an edge that lost its node failed the connection for 18 s, and closed it. |
| The same beyond memory, with damaged files | Passed. |
| Three voters, one, and three again; a mock time daemon | Failed on two known bugs, and on the closing after 18 s. |
| 21 nodes | No verdict. They were starved of CPU, and did not come back in 90 s. |
| Power cuts and full disks | Void once, since one of the recorder's own processes died. It passed with another seed. |
| An upgrade to the same build | Failed on the forbidden write. |

The edge closes such a connection on purpose, once every command has its reply. The recorder now only notes that, which is looser than it was.

Leads:

- A restart of most voters waited 75 s for a lagging voter's whole snapshot, although two voters had all the data.
- In that run a snapshot started over at 0.1% loss, on busy cores.
- By reading, a restored node whose state's write-ahead log is cut to nothing might open with the old cluster's checkpoint (`Staged.finish`).

## Clients and connectors

Eleven finds. Two repeat a write: [a large pipeline](../bugs/large-pipeline-deadlocks-and-repeats-its-writes.md), and [an edge that drops a tracking client](../bugs/edge-drops-tracking-client-and-repeats-write.md).

Nothing showed in a checked record of 200 s with 29 faults and 13,083 writes, in pipelines under overload, in 8,000 random commands beside Redis, or with TLS to an edge.
Sentinel, the Node.js clients and rueidis were not tried.

Leads:

- Once, on crowded cores, an `MSET` of 4 MB with keyspace events on closed idle subscribers.
- A pipeline of 600 pairs of `GET` and `SET` of 10 kB got `NOLEASE` at a healthy edge, while a node answered it.
- A very wide `RPUSH` took 0.35 to 0.7 s to be refused, with three nodes on two cores.
- By reading, the Go client takes `NOAUTH` on a retry as final, without `ErrUnknown`.

## The operator's tools

Five finds. One loses data: [an import whose file shrinks](../bugs/import-stores-a-cut-line-when-its-file-shrinks.md).

Nothing showed in backups that were compared key by key after faults, in restores to random positions and times, in about 15 interrupted restores, in three runs of member changes under faults,
in about 100 recoveries of three and seven voters, or in the upgrade from 4277865. One restore waited for `perch recover`, after a voter was emptied as the cluster started.

Leads, all but the first by reading:

- After over 64 aborted downloads of backups, a peer kept asking that node for a snapshot in vain.
- `perch import --from` does not check `LOGID`, so it may report success across a restore.
- A change of keeper between a gap's full backup and its first segment may cause a second gap.
- `perch backup folder` calls a folder empty without naming its `damaged/`.
- A change of `public_keys` brings no new full backup.
