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

A successor that lacks the log waits until every voter has had a turn, and only then leaves a gap. All voters keep the log that the heartbeat does not cover, while they have twice their headroom free.

Each round sends a barrier through the log. So a node that is cut off writes nothing, and a segment's time means that it has every write acknowledged before then.

**Forks.** Each object's name has the [lineage](../internal/protocol/lineage)'s digest at its last slot, since nodes cannot decrypt. A node that comes on duty compares those with its own, and begins a new timeline unless they are [known to be equal](bugs/leader-changes-in-an-outage-leave-a-gap.md).
A timeline for each era would be simpler, but most recoveries lose nothing. A restore never chooses between timelines: the newest may be a drill.

**Inside a batch.** We first meant to cut the batch by counting commands. But only running a command shows whether it takes a position, so `kv.Limited` stops between two commands and ends the batch there.
A time goes by the writes' own dates. Those of segments would be exact only to `log_every`, but they bound [how far dates are trusted](bugs/restore-to-a-time-drops-earlier-writes.md).

**Trusting the location.** The keeper does not. It [checks objects against receipts](bugs/emptied-backup-object-raises-no-alert.md), and [asks its peers before it fills an empty location](bugs/unmounted-node-keeps-backups-of-its-own.md).

**Libraries.** age encrypts, with its post-quantum keys, since it deprecates the short ones. A public key is then about 2,000 characters. We took minio-go over gocloud.dev, which brings Amazon's SDK and its search for credentials.
Ours come from the environment alone.

## Measured before the pacing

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

## Pacing

A full backup checks, reads, encrypts and sends every file. Unpaced, that takes more than a core. It now rests after each chunk of 256 KiB, and the check of the next file is paced too. The scrub's pacer serves both.
A fixed rate would never finish terabytes, so it rises from 16 MiB a second to whatever ends in a quarter of the period. Lost time is never made up, so the real rate is lower: 11 MiB a second below.

One node and one client shared two cores of a busy machine. The backup had 293 MiB, and went to a folder in memory. The client read at the node on duty. Two runs each, in turn.

| | takes | the node's cores | read p99 | p99 just before |
|---|---|---|---|---|
| unpaced | 0.8 and 1.0 s | 1.25 and 1.23 | 14.7 and 11.4 ms | 3.4 and 4.0 ms |
| **paced** | 26 s | 0.19, against 0.13 before | 2.4 and 2.9 ms | 1.2 and 3.0 ms |

The unpaced runs had only about 500 reads each. A low priority for the thread was not tried: Go moves the work between threads, and it would spare neither the disk nor the network.
The log is not paced, since it must keep up with the writes.

## What a review found

Each has a test. They were found by reading, or in the logs of the runs below.

| fault | now |
|---|---|
| A write has no date while its node doubts the clocks. `--time` ran such writes, however late, so it could run the very `FLUSHALL`. | The segments' times judge those. Within the segment that has the limit, the restore refuses and names the positions. |
| One clock that jumped ahead by over `keep` pruned all but one backup. Its date then put off every later one, with no alert. | Pruning also counts. A backup from the future is no reason to wait. |
| Pruning followed only a successful backup, so a full bucket stayed full even with a shorter `keep`. | It runs by itself, and is tried again. |
| A node whose full backups failed kept the duty. | It yields. The heartbeat carries the failure, so neither the pause nor the alert starts again. |
| A slow or paused round took the duty back, and so ended the successor's upload. | It reads the heartbeat again before it writes. |
| After a full bucket, a node that lacked the log left a gap at once, though others had it. | Only rounds in which the bucket takes writes count as the others' turns. |
| Forks were looked for only when a shift began. | Every round does. |
| An upload that hung never ended. | It fails after 10 minutes without progress. |
| `s3://b/p&endpoint=…`, or an empty endpoint, meant Amazon. | Each is an error. |

## Under faults

Three nodes took pipelines of strings, large collections, scripts, TTLs and `ONCE`, about 4,700 writes a second, with `every` at 20 s and `log_every` at 0.5 s. One run used a folder, and one SeaweedFS.
The node on duty was paused, killed and restarted empty, cut off from its peers, and in S3 cut off from the bucket. Another had caught up within 2 to 5 s each time.
Then the folder was full, or the bucket unreachable, for 12 s. Every node's `perch_backup_failing` was 1, and there was no gap.

In each run, ten extracts at random positions had the live stream's hash. A restore to the end had the live data, key for key. Three restores to random times had every pipeline acknowledged by then, and none sent later.

One node with a disk of 1.5 GB then took 37 MB a second for a minute, with its folder away. It let the log go, `list` showed the gap, and a restore past it was refused.
Six of 7,500 writes got `OOM`. We blamed the kept log, which could then grow almost to the headroom, and gave it the present bound. That was a wrong guess: six failed again, and five with no backups at all. The stream fills so small a disk by itself.

SeaweedFS answers after 2 s as a lone master, but then holds writes back until it is 15 s old. The test spends that time idle.

## Seeds

`keeper.TestSeedsRestoreAllThatTheBackupsClaim` runs three keepers on a real log and store. It plays restarts, pauses, takeovers, floods, skewed and doubted clocks, and a bucket that fails, stalls, forgets, is swapped, is rolled back or damages objects.
Then it restores what the status claims, and both ends and a random point of each stretch in the list, by position and by time. Each must equal the true log. Of the first 30 seeds, two failed:

| fault | now |
|---|---|
| An upload that seemed to fail was stored with no receipt. Restores preferred it to its checked copy, and nothing saw its damage. | A segment with no receipt is stored again, and is used only if no other has its slots. |
| A full backup that was taken while the clocks were in doubt was passed over, and the one before led into a gap. | It is used, and its undated writes stay in doubt until a later receipt covers them. |

Then 150 seeds passed.

## Thresholds

One voter does the work, and it is the leader only if no other can. If it stops, the next takes over after about 4 times `log_every`, with no gap, and begins any unfinished full backup again.
A full backup is paced to 16 MiB a second, or to a quarter of `every` if that is faster. One that fails is tried again after 30 times `log_every`, by another voter if there is one.
Every voter keeps the log that is not backed up yet, beyond `--log-retention`, while it has twice its [headroom](../docs/operations.md#when-disks-fill-up) free. `perch status` warns from four times that. If no voter has the log any more, the kept log has a gap, and a full backup follows.

Each object is followed by a small *receipt*, with its size and checksum. Copy or delete them together. The voter on duty lists the location after 5 times `log_every`, and once more `log_every` for each 500 objects: about 20 minutes for a week at the defaults.
It reads back each new object, any that has changed, and the others in turn. Each check rereads 8 MiB of small objects. Large ones get as much again, or two full backups' worth in each `every` if that is more.
Half of those turns go to what a restore to the end needs.
An object that cannot be read in three checks in a row, while others can, counts as damaged.
A mended copy of over 8 MiB that keeps its old date is noticed at once only after a `touch`. A request fails after a minute without progress, and an upload after up to ten.
A `restore` or `extract` writes a small `*-hold-*` object, which keeps what it reads from being pruned. One that is killed may leave a folder `perch-scratch-*`, which nobody can decrypt.

## Open

- A full backup begins again if its upload or its node fails.
- Every full backup has all the data. A restore needs room for twice that, fetches one segment at a time, and does not load cold keys side by side as the redo does.
- Later damage to a large object shows only at its turn: within `every` for the newest full backup, and within a week for the others at the defaults. To reread them all daily would cost four times the traffic.
- If the last segments are lost with their receipts and the heartbeat, and the cluster too, nothing shows it. So a restore to the end always prints the time that it reached.
- Old timelines are never pruned.
- The keeper does not run in the simulator, so no seed plays it together with the protocol.
- Amazon's S3, an endpoint with TLS, and NFS were not tried.
