# Testing 3df6f933, and the fixes that followed

Six tests on real processes, each by someone who wrote none of the code, made 17 finds. Each had a few cores, often shared, so they judge answers and not times.
The checked record of clients has [a page of its own](outside-check-17.md).

| part | commit | find | shown |
|---|---|---|---|
| The core | 3df6f933 | [A token's look-up ended keys an hour early](../bugs/token-look-up-ends-keys-an-hour-early.md) | 4 of 4 |
| | | [Removing a voter ended keys by the fastest clock](../bugs/removing-a-voter-ends-keys-by-the-fastest-clock.md) | 3 of 3 |
| | | [A TTL behind a blocked `XREAD` was cut short](../bugs/ttl-behind-a-blocked-xread-is-cut-short.md) | 3 of 3 |
| | | [A read-only script saw a key past its own time](../bugs/read-only-script-sees-a-key-past-its-own-time.md) | 3 of 3 |
| Clients | 3df6f933 | [Pipelined blocking pops lost elements](../bugs/pipelined-blocking-pops-lose-elements.md), with no fault | 3 of 3 |
| | | [A pop in doubt repeated its pipeline](../bugs/pop-in-doubt-repeats-its-pipeline.md) | 3 of 3 |
| | | [An edge dropped large popped elements](../bugs/edge-drops-large-popped-elements.md) | 2 of 2 with `--buffers 64MiB`; 0 of 3 with the default |
| | | [A pop behind a refusal hung its connection](../bugs/pop-behind-a-refusal-hangs-its-connection.md) | 3 of 3 |
| The operator's tools | 3df6f933 | [A restore to a time trusted the keeper's clock](../bugs/restore-to-a-time-trusts-the-keepers-clock.md) | 5 of 5 |
| | | [A restore to a time forgot a slow clock](../bugs/restore-to-a-time-forgets-a-slow-clock.md) | 10 of 11 |
| The fixes for clients | 97760659 | [One pause of the leader lost a pipelined pop](../bugs/one-leader-pause-loses-a-pipelined-pop.md). 19e9958e caused it. | 3 of 3 |
| | | [Pops behind a wait outlasted go-redis](../bugs/pops-behind-a-wait-outlast-go-redis.md) | 2 of 2 |
| | | [A transaction of reads showed a key past its own time](../bugs/read-transaction-shows-a-key-past-its-own-time.md) | by three scripts |
| The fixes to storage, backups and expiry | 6915c7fb | [The Go client started its application twice](../bugs/filter-of-system-calls-kills-a-node.md) under any filter of system calls. 8721d93d caused it. | each run |
| | | [With two voters, a restore went by the keeper's clock](../bugs/removing-a-voter-ends-keys-by-the-fastest-clock.md) | 12 of 138 times |
| | | [With four voters and two fast clocks, a pause ended keys early](../bugs/removing-a-voter-ends-keys-by-the-fastest-clock.md) | 2 of 2 |
| | | [Nodes that shared a disk made no reserve](../bugs/nodes-on-one-disk-share-one-headroom.md). aabbef5c caused it. | 3 of 3 |
| The fixes to links, takeovers, grants and notices | a6762a81 | None. Few cases were run, so that is weak evidence. | |

The fixes of the last seven finds, and the readiness of far nodes, came after these tests.

## The core

The tester's own load has pipelines of plain, scripted, `MULTI` and `ONCE` writes with reads between them, short TTLs, watched counters and locks.
Its checker looks for lost, repeated, reordered and refused-but-applied writes, overdue keys and unequal nodes. It does not look for stale reads across connections.

| run | entries | result |
|---|---|---|
| Three regions; 11 pauses, cuts, restarts or pins | 21,784 | **Failed** by the checker's mistake, which looked for `XADD` ids in the wrong field. Its other checks held. |
| The same with edges; 8 faults | 9,989 | held |
| 21 nodes; 7 faults | 3,207 | held |
| Mixed with c38c3840: rollbacks, emptied disks, and all killed during `perch upgrade` | 49,803 | **1,966 overdue keys.** Level 0 allows those. The printed ones were at level 0, and the rest were not split by level. No loss or fork. |
| The same with c49dba51, killed just after the upgrade | 64,639 | held |
| Kills, old and empty disks, and interrupted recoveries | 70,746 | held |
| Five voters: 6 recoveries with three, after up to 2 interrupted attempts | 35,569 | held |
| 5 adds, 6 removals and 2 promotions, with crashes, old disks and returns of removed nodes | 67,161 | held |
| A sole voter with two readers | 28,171 | held |
| A voter and a reader restart with clocks 1 h out | 51,375 | held |
| No faults | 18,136 | held |
| One voter down, and 40 pipelines at a node whose clock is 1 h fast | | no key ended early |
| Full disks with 6,000 overdue keys; 2,274 probes | | held |

Of 16,000 random scripts, 140 differed from Valkey 9. Those printed were `bit.*` of 123456789012345678, `bit.tohex` with odd widths, `nan` for `-nan`, `cjson.decode('0x10')`, and a `gsub` replacement that ends in `%`.

Two leads were later reproduced: [a queued read mixes two times](../bugs/queued-read-mixes-two-times.md), and [a watched key outlives the `EXEC` that it stopped](../bugs/watched-key-outlives-the-exec-that-it-stopped.md).
Not run: a time daemon, pauses that outlast tokens, power loss, damaged files, `perch recover --keep`, seven voters and TLS.

## Clients, and the fixes for them

These held:

- 240 random `CLIENT TRACKING` sessions, against a model of the cache.
- 220,000 commands of random transactions across faults, with watches, forbidden steps, tokens, scripts and recoveries.
- At 97760659: `TIME` in 2,102 pipelines of 23 shapes, and 300 clients that reset their connections to an edge across a pause.

Leads:

- **An edge that is short of memory made go-redis repeat writes.** With `--buffers 64MiB`, replies of 5 MB and 12 Mbit/s a connection, 9 of 24 `INCR`s counted twice or more. It showed in 1 of 2 runs, and 1 of 1 at 3df6f933. With 1 GiB it did not.
- A pipeline of 64 commands with scans between its writes may outlast go-redis's 5 s.
- By reading: `killOnceSettled` overlooks tagged writes. The Go client's pop may outlast its context by `Timeout`. A vetoed pop gets its `TRYAGAIN` only once an element or its time-out comes.

The new rule for stops, 83eb7d85, `math.random` and the date of a token's look-up were only read.

## The operator's tools, and the fixes to storage

All ran with no distance.

| what held | runs |
|---|---|
| Five writers under kills, pauses, cuts, emptied nodes, replacements and interrupted recoveries. Three runs rolled to and fro with c38c3840 or c49dba51, and two had TLS. | 6, with 17 backups restored and 150 times checked |
| Faults during `member add`, `member remove` and `upgrade`, with three and five voters | 3, with 14 backups restored |
| `backup folder` with one file deleted, halved or altered. Positions and hashes were compared, and not keys. | 215 cases, none silently short |
| `import --from` of 30,178 odd keys, once with faults | 2 |
| An import of 2.5 million lines, killed three times, beside backups and pruning; then a restore | 1 |
| Renewal and replacement of the authority under load, and signed restores | 1 |
| At 6915c7fb: an extract that outlasts `keep`; `DBSIZE` with keys of 4 KB; the stream's cut after a crash; a repeated `init`; 92 extracts with a voter down and a wrong keeper | 1 each |

Two runs in which most voters' clocks were wrong **flagged** five ranges of positions, which led to the first find.
With a fault every few seconds, 98 of 125 random `--time`s were [refused](../bugs/stopped-voter-refuses-restores-to-a-time.md). With a reader 200 ms slow, all 25 were. Each named a range with a right position.

Leads:

- Three have since been shown: [a damaged snapshot](../bugs/log-passes-for-a-damaged-snapshot.md), [too few dates](../bugs/restore-to-a-time-reads-too-few-dates.md) and [a promoted reader](../bugs/promoted-reader-keeps-no-log.md).
- `perch backup folder` once refused a folder with a whole log and no state, beside one that had a state.
- c38c3840 prunes objects and not their receipts, so going back and forward may raise false warnings.
- By reading: a restore waits a silent minute if its hold's upload hangs. It has no hold on an older full backup to which it falls back. A reader that goes by a slow voter's calendar may be over the 250 ms that `Unmeasured` allows.

Not run: S3, Valkey as a source, `recover --keep`, recovery on old disks, `--salvage`, `--skip-log`, reloads of users, seven voters, and edges during an upgrade.

## Links and takeovers

| `TestPausesAfterOtherFaults`, at 97760659 on three cores | pauses | writes resumed after |
|---|---|---|
| 2,000 writes a second | 5 | 543 to 564 ms |
| 25,000 | 5 | 652 to 886 ms |
| Its defaults, four at once, with the test built for `-race` | 20 | **five over 1 s, up to 3.0 s** |

The slowest followed 40% loss. Alone, that case took 538 to 626 ms in four runs, so crowding is the likely cause.

- With the standby's links narrowed to 500 kbit/s under a log of 8 Mbit/s, the other nodes stalled for 0.63 s at most, in one run. Runs on one core had takeovers and failed writes, and are void.
- A pause 3 s after narrow links were mended, on `wide`, took 0.59 to 0.67 s on three cores. On one it took 0.88 and 1.27 s, where 3df6f933 took 1.40 and 1.72.
- Once, at 25,000 writes a second, all nodes wrote again only 3.5 s after UDP was unblocked.
- By reading, a TCP lane keeps a surveyed width for 10 minutes, which may leave a new leader little room. And a voter with under a fiftieth of the log's rate would never drain its soundings.

Not run: the TCP throttle, policed UDP, two cut links, starvation, far holders, and notices beside caches.

## Second readings of changed tests

Most changes were as strict or stricter. These were weaker when they were read:

- `TestScheduledBackupsRestoreToAnyPoint` accepted a refusal if any later segment had an unknown skew, so a keeper that never measured would pass.
- `TestWritesDoNotWaitForACommandThatChangesNothing` lost its `TIME`. `TestWritesDoNotWaitForATimeThatHasNoDate` now covers that.
- The mutants `stalls/lateness_is_no_distance` and `stalls/late_node_under_load` removed a second guard too.
- The new `TestTheVoterWithAllItsLinksTakesOver` allowed one voter 1,050 ms, which is over promise 5.
- No test checked that a stopping edge sends go-redis its last words, or that `perch serve` counts the nodes that share its disk.
