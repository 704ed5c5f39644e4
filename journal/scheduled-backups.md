# Backups that run themselves

A backup needed a timer outside Perch, was not encrypted, and lacked every write since it was taken. Nothing said when one had failed. So a `FLUSHALL` could cost a day of writes.

Now one voter stores full backups, and the log between them, in a folder or S3 (`internal/vault`). A restore runs that log on a scratch store, up to a position or a time.
It yields an ordinary backup file, and the old restore does the rest. So no node sees anything until every object that is needed has been read and checked.

## The options

We built only the ones taken. The others were weighed by reasoning.

| what to keep between full backups | |
|---|---|
| The stream, `perch:log` | It has positions, but lacks what takes none, such as ticks. A second way to run commands would have to give the same results. |
| The changes to keys | They need no commands to be run, but no node keeps them, so a successor could not fill a gap. |
| New sorted files only | Small full backups, but no points in between. This is the next step for terabytes. |
| **The protocol's log** | Every voter has it, and the redo after a crash already runs it. But a later build must be able to run old entries. |

| who does it | |
|---|---|
| A separate process | One more thing to deploy, and to replace when it dies. |
| The first live follower, by name | No state. But one that cannot reach the bucket keeps the duty, and one that returns with an empty disk takes it without having the log. |
| A lease in Perch's log | A new kind of entry, and it still cannot stop a paused node's upload. |
| A lock by conditional writes | S3 servers and shared folders differ in what they offer. |
| **A heartbeat in the bucket** | It shows that the work gets done. It is no lock, so objects never change and may overlap. Each node makes one small read a round, which also gives it the status. |

A successor that lacks the log waits until every voter has had a turn, and only then leaves a gap. All nodes keep the log that the heartbeat does not cover, while their disks have room.

Each round sends a barrier through the log. So a node that is cut off writes nothing, and a segment's time means that it has every write acknowledged before then.

**Forks.** Each object's name has the [lineage](../internal/protocol/lineage)'s digest at its last slot, since nodes cannot decrypt. A node that comes on duty compares those with its own, and begins a new timeline unless they are proven equal.
A timeline for each era would be simpler, but most recoveries lose nothing. A restore never chooses between timelines: the newest may be a drill.

**Inside a batch.** We first meant to cut the batch by counting commands. But only running a command shows whether it takes a position, so `kv.Limited` stops between two commands and ends the batch there.
A time goes by the writes' own dates. Those of segments would be exact only to `log_every`.

**Libraries.** age encrypts, with its post-quantum keys, since it deprecates the short ones. A public key is then about 2,000 characters. We took minio-go over gocloud.dev, which brings Amazon's SDK and its search for credentials.
Ours come from the environment alone.

## Measured

Three nodes, SeaweedFS 4.18 and the clients shared two cores of a busy machine, on loopback, with all files in memory. Values were 1,000 random characters, and `log_every` was 1 s. One run each.

| | 100,000 keys | 1 million keys |
|---|---|---|
| the backup's size, with the stream | 197 MiB | 1,973 MiB |
| a full backup to S3 | 4.2 s | 25.3 s |
| CPU meanwhile, just after a start: on duty, and the other two | 0.7 s; 1.2 and 1.8 | 11.7 s; 2.6 and 3.4 |
| one client's read p99 at the leader: meanwhile, and afterwards | 5.8 and 1.9 ms | 3.7 and 1.6 ms |
| `extract`, with next to no log | 1.8 s | 11.8 s |
| `extract`, with twice as many `SET`s as keys | 3.5 s | 28.9 s |
| from a kill under those writes to the successor's heartbeat | 6.5 s | 5.2 s |

The killed node came back with an empty disk, and then collections, scripts and TTLs were written. At the end, and at a random position in that pipeline, the extract had the live stream's hash.
The reads shared their cores with the upload and the S3 server, so these runs do not show what a backup costs readers on separate machines. Reads at the node on duty were not measured.

## Open

- A full backup is not paced, and begins again if its upload or its node fails. A node whose full backups fail keeps the duty while it can store the log.
- Every full backup has all the data. A restore needs room for twice that, fetches one segment at a time, and does not load cold keys side by side as the redo does.
- Nodes notice a lost object within an hour, but never a damaged one. Only an `extract` shows that.
- Old timelines are never pruned.
- The keeper does not run in the simulator. Its tests use a made-up log and clock, and real processes.
- Amazon's S3, an endpoint with TLS, and NFS were not tried.
