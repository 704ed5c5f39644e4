# The clauses that nobody had tried

[The verdicts](../verdicts.md) had 31 clauses marked "Open, not tried". We sorted them by the worst that each could do, and tried those that could lose data or answer wrongly.
Each trial is one run on real processes, on four cores of a busy machine.

| clause | trial | result |
|---|---|---|
| Damage to `FINDINGS` | The file was emptied, flipped and removed, in a test of the store. | **A removed file passed for no findings,** so a node that had stopped for good could start again. The log now notes that the file was saved, and its loss is damage. |
| A restore to a time, with a skew under a round trip | Round trips of 80 ms, and clocks 30 ms behind, right and 30 ms ahead. 36 extracts, 2 ms before and 1 ms after a write. | None omitted a write. The 6 just before a write of the slow node kept it. That is within the round trip that the manual allows, and such a skew measures like a lopsided link. |
| Power cuts with TLS and scheduled backups | Three voters and the location lost power together six times, with torn and dropped tails. | All 4,402 acknowledged writes were at each node, and in a restore. The location had no gap. |
| Damage to a snapshot's state | A node took a snapshot and stopped. In six rounds a sorted file was flipped, removed or cut, or a bit was flipped in its checksums or the manifest. | Each time all 60,000 keys read right. The node set its data aside, but for the checksums. |
| Two clusters at one location | Each had its own key, and pruned after 3 s. | Each restored its own count. A restore without `--timeline` was refused. |
| A token is lost with its write | One token before a backup, and one after. Both were repeated after the restore. | The first got its old reply, and the second applied once. No write applied twice. |
| Full disks cut the stream | 497 overwrites of 512 KiB on a disk of 192 MiB. | The stream began at 439. A reader at position 2 got an error, and no silent gap. |
| A tiny cache in five regions | `perch bench` with `--cache 1MiB` and 200,000 keys, at edges and in Go clients. | The caches answered 30% of the keys, and no answer was wrong. |
| Two voters, one damaged disk | One voter's manifests were overwritten. | Neither served. `perch recover` refused, and named `perch backup folder`. |

Four clauses are limits that no trial could change, or are not about this program: the faults of three old releases, a chronyd that is wrong, a bound that is set too low, and a forked node's first round trips, with its altered tokens.
The other 20 cost only time or space, or are gaps in the tests. They stay untried.

## Strictness that was given back

- `node.TestARestoreToATimeWithUnmeasuredClocksIsRightOrNamesTheRightPosition` restores with unmeasured clocks on purpose. We first killed one voter for that, but the others go on measuring. It now restarts all.
- `store.TestUnsavedChangesOutliveEviction` no longer waits for the catalog. Its lead was real: a burst took the table to 17.5 MiB of 16, in one run of six. Saved keys stay pinned until the cataloguer's next step, up to 100 ms later.
  A save now waits for that step while they hold the table a sixteenth over its size (`TestABurstOfWritesKeepsTheTableWithinItsMemory`).

## Outside scripts that were adapted

Five that restore the backups of a cluster without TLS pass `--unsigned`, as does their library. Three that ran with `--memory 128MiB` use 256, whose store has 49 MiB where theirs had 41. The library's imports pass `--merge`.
A second reader found them as strict. All 27 that concern disks, imports and backups were quiet.
