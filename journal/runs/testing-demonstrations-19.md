# The demonstrations of earlier bugs, and a second reading

Someone who wrote none of the code ran the outside scripts that show Perch's earlier bugs on real processes: 156 of mended bugs, and four of wrong answers at a24aee12.
They also tried to break the last changes to imports, pins, disks and audits, and [the rule for missed removals](../missed-removals.md).

## The scripts

At 42a2f00a, 155 of 160 were quiet, seven at a time, on a machine whose load was three to five times its cores. The four of wrong answers were quiet, and all four show on a24aee12.
The other five were run once more, one at a time, at a96f5624 and beside a24aee12. All five were then quiet on both, so we put them down to the crowded machine.

| script | first run | alone |
|---|---|---|
| `heavy-writes-stop-the-backup-of-the-log` | It showed: the kept log ended 9.8 s behind, where 8 s is allowed. | 1.7 s behind, and 3.0 s on a24aee12 |
| `one-pause-stops-writes-for-minutes` | No verdict: writes failed before the fault. | quiet |
| `slow-disk-stalls-every-write` | No verdict, for its own check of the machine before the fault. | quiet |
| `takeover-is-cold-when-backup-is-down` | the same | quiet |
| `woken-leader-stalls-writes-again` | the same | quiet |

The first was not run on a24aee12 under the same crowding. Two scripts of restores to a time are quiet because the restore is refused, with the same words as on a24aee12.

All ran again at e0287bcb, and 159 were quiet. `takeover-is-cold-when-backup-is-down` again gave no verdict, and was quiet alone.

## Adaptations

No script's limit or verdict was changed. The authors of the new rules made these, and the tester checked them.

| change | scripts | why it is as strict |
|---|---|---|
| 256 MiB in place of 128 | `hung-disk-holds-gets-of-keys-in-memory`, `info-keyspace-misses-most-keys`, `smallest-node-stays-behind` | It is still the least that a node takes. The first asserts that the data is beyond memory, and 42 of its reads met the hung disk. The second gets the same estimate as a24aee12 at 128 MiB. The third has a store of 49 MiB, where it had 41. |
| `--unsigned` | five, and the shared step that extracts a backup | These clusters have no TLS. Without the flag, a script that accepts a refusal would be quiet for the wrong reason. |
| `--merge`, at one import | `failed-import-destroys-what-perch-had` | That import only sets the scene, after a key was deleted at the source. The first adaptation gave the flag to every import, which hid the new default from eight scripts. The tester narrowed it. |
| a token that begins with `w:` | `once-resends-a-watched-exec-unwatched` | It still shows on a24aee12. Unadapted, it is quiet at the first refusal, and never sends the copy. |
| SIGHUP at the kill | `edge-subscriber-is-deaf-after-a-restore` | The edge follows the restore after 2 s, as it did by itself, and the verdict is the same. |

## Found, and mended

- **A restart waited for a node that would never give its snapshot.** Seed 45 of `TestSeedsWithNotices` had been reported, and still failed. [The journal](../missed-removals.md) has the cause. It was shown only in the simulator. By the code, a real node would have waited 30 s.
- **`perch roster unpin` failed if the next wider pin named a removed node.** The check for misspelt names refused the inherited pin.

## Found, and left

- **Voters without a majority no longer copy each other's log.** With three of five lost, a survivor that was behind stayed at slot 13 of 64. On a24aee12 it caught up.
  Those writes then have one copy until an operator acts. No promise covers them, and `perch backup folder` takes all survivors together.
- **A node of 256 MiB takes a burst of new keys at half of a24aee12's rate:** 31,000 and 32,000 a second, against 69,000 and 55,000. One voter took pipelines of 400-byte values for 15 s, on the crowded machine.
  Without `yieldToCataloguer` it took 36,000 and 35,000, so the smaller store is the likely cause. At 512 MiB and 1 GiB the runs of both releases overlap.
- **One test of `logid` has no successor:** that a pause of the client is no outage of its cluster. By the code, a client that pauses for 2 to 10 s just after SIGHUP may follow a drill that has most of its addresses.
  SIGHUP also lets it follow a new cluster of the same name that was not restored. The other old cases are held as strictly, or were changed on purpose, and all of the package's mutants die.
- By the code, a `FINDINGS` file that an earlier release wrote is not missed if it is lost.
- By the code, `--mirror` does not notice evictions, or a source that becomes a replica, once it has begun to delete.

## Tried, with nothing found

- **Restarts with scheduled backups.** Ten kills of all nodes under writes, a sole voter, and kills at once after a restore and after a recovery that lost kept writes. Each took about 4 s, as a plain restart does on a24aee12.
  A location that hangs made that 7.9 s, and did not delay one node's restart. Old disks stayed down, and `perch recover --yes` failed on them.
- **Missed removals.** A rolling upgrade with emptied nodes of a24aee12, a restart and a recovery with both releases, and growth from one voter to three. A recovery kept a write that only a reader had.
  In the simulator, an old leader's unchosen change of members did not hold up its successor.
- **Imports.** Users with seven prefixes that have `*`, `?`, `[` or `\` found and deleted their own extra keys, and no pattern showed them another's. `--mirror` deleted nothing from a replica, an empty database or a source without `INFO`.
- **Audits,** on a build with an interval of 4 s. There were 53, under writes of all types with TTLs, while nodes were killed, paused and emptied, half of them beside a node of a24aee12. No two hashes differed.
- **A full disk.** Another program took all that the leader released. It exited after about 4 s, and returned with its data. No write waited over 30 ms, against 360 ms on a24aee12.
- **A lost `FINDINGS`,** on a side of a fork. The node set its data aside, and served nothing.

**Not tried.** The scripts' controls, and each race five times. The adapted scripts of mended bugs, on the releases that had those bugs. An audit at its real interval, or of a large store. Nodes that share a disk. A stolen key on real processes. Distance, in any of the second reading.
