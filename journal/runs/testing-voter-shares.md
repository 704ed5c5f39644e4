# Testing voters with shares

Someone who wrote none of [R37](../shares-for-voters.md) or R38 tried to lose data before the gate was opened, from 7f02c3c1b on.
**No acknowledged write was lost, and no answer was stale or wrong.** The cluster was twice stuck for good, and some advice would have destroyed a last copy. All three are mended.

## How

Real processes had 256 MiB each and `--log-retention 1MiB`, so logs were trimmed and keys left the window within seconds. Up to 13 ran on four cores that other work shared, so no time here is a measurement.

Two writers set, deleted and read their own keys at random nodes, with values of 3 to 30 KB. A third ran a script over seven keys: a counter, a string with a TTL, and collections that grew large. Each reply was checked.
After the faults, every key was compared at every node, and in an export, which also shows keys that should not be there. A cluster held 400 to 5,400 keys.

## What broke

| | cause | mend |
|---|---|---|
| Region b, in halves, lagged behind the trimmed logs. Region a died, and c was in thirds. No write was ever taken again. With halves everywhere it cost 37 s. | The lagging voter still granted leases, so its source took itself for ready. It put its cut in a log that could not move without that voter. | 7b69ec0a0 tries a logged cut and a still one in turn. It then took 7 s. |
| The same, after all nodes were killed. `perch recover` refused for ever, although c had every key. | The plan wanted one node with the voter's whole share. | 9b208e6e9 takes lenders that add up, if they have saved the same slot. Since 53c81832a the voter's keeper also catches up meanwhile. |
| A sole voter's keeper was dead, and a spare had the only copy. `--can-stop` agreed to stop that, and `perch status` said to empty its folder. Any node whose file gave another share logged the same advice. | "No write rests on a spare" holds only while most replicas have its keys. | 395ba24ce refuses to stop, remove or rebuild such a spare. |

The first two need shares that differ between regions. Every split passes through that, and so does the narrowing of whole voters.
The first showed only as a slow failover in a plain run. Reading its log gave the stuck case. Random orders found none of the three.

## What held

| tried | |
|---|---|
| Four runs of random orders: add, remove, replace, promote and drain, while one replica was paused. Then another was emptied, rolled back or given other shares, and killed again as it caught up. | 320,000 writes. One run reached its time limit after two full comparisons. |
| Whole voters narrowed one by one beside a paused spare, and widened again while their sources were killed | A second run failed its limit of 90 s for readiness. A keeper that had been paused had caught up, but sat out its lease for having frozen. |
| Five replicas: two lagged, two were lost and removed, and then the last up-to-date one was lost | |
| A sole voter whose keeper was replaced, and whose share was split by way of a successor | |
| Two keepers away until the voters' disks were full. All were killed, and the third keeper was emptied. | Writes got `OOM`. The other two caught up from the logs, which were then trimmed. |
| Four power cuts of ext4 under all nodes, each with a keeper that lagged and another emptied | Each disk lost up to 2.3 MB that was not synced. |
| Every keeper of a share away, while a voter was emptied. Then its replica was lost. | |
| A region rolled back while all were down; damaged tables, logs and manifests; 14 partitions | |
| Swapped folders; `perch init` and `perch restore` with files that differ from the nodes' | All were refused, with the reason. |
| TTLs that ran out, and large hashes that were renamed or replaced, around an outage of every keeper of a share; `FLUSHALL` past a keeper that was down | |
| Backups, exports and scans while keepers were killed or paused; `--salvage`; `perch backup folder` | Each had every key, or failed and left no file. |
| Restores into other shares, into whole nodes and to a time; from the backups of a cluster that still took writes | |

## What is left

- **Writes are not slowed for keepers that lag.** With the voters on tmpfs and the keepers on a busy disk, the keepers held no lease after 150 s of full load.
  With all on tmpfs they had caught up, but on starved cores two still had none. Neither run compared the keys. A third, on quieter cores, passed. [Since mended](../slow-keepers.md) for disks.
- An export that loses all keepers of a share fails with "s2: corrupt input". Only the node's log has the reason. Since mended: the node sends its reason.
- A restore from a location that is still being written cannot be repeated as its message says, since the end has moved. The half-formed cluster must be emptied. The message now says that, and advises a file from `perch backup extract`.
- `perch backup folder` says to "name the folder of a voter too", also where that has only a share. Since mended.

Not tried: distance, TLS, a clock bound, edges and the Go client, S3, data beyond memory, a fork or an altered value among shares, two operators at once, `WATCH` and blocking pops.
