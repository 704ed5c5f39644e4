# Testing closed time at its seams

A model that wrote none of [closed time](../closed-time.md) tried what [the first test](testing-closed-time.md) had left out, on real processes at 6bc52514. It found one bug, which is mended.
The machine was overloaded, so no latency here counts. Most cases ran once, with three nodes, no distance, and a clock bound of 5 ms.
To hold keys between their closing and their clearing, up to 60,000 keys with names of 900 bytes fell due just before them. Those took 8 to 25 s to clear.

## Found

**Writes were lost after the clocks had been mended.** All clocks were an hour ahead, and were put right while closed keys waited to be cleared. Until that had ended, the state's clock stayed at the closed time.
So a `SET` with a deadline ten minutes away got `OK` and was absent at once, and a lock of 500 ms lasted an hour. A restart, a step of the clocks and a restore each showed it, for 4 s or more. At a24aee12 a step did so for 0.4 s, and a restart not at all.

Since a96f5624 such writes get `TRYAGAIN`, and the restart shows nothing. In two steps under seven kinds of write, one script still got a lifetime of an hour, within about half a second of the step.
By reading, the refusal also misses a script that puts the word `PX` or `EXPIRE` together from parts.

The documented 30,000 keys a second holds only for short names. These long ones took about 2,700.

## Tried, with no find

| where | what was demanded |
|---|---|
| A snapshot to a stopped node and to an emptied one, a leader killed, all killed, and `perch recover`, each between closing and clearing | In 82,000 reads of 200 keys, none came back, ended early or late, or was torn. Each key had one `EXPIRED`. Audits confirmed both snapshots. |
| `perch backup`, `backup folder`, and restores to two times and three positions, while keys fell due and `PERSIST` raced them | The right last write, the same stream entry there, and exactly the keys that had been persisted. New TTLs worked. None of nine cuts by time was refused. |
| 46 uses of seven kinds of closed value, with blocking pops, `RENAME`, `COPY` and stores of large collections | The replies of a key that never was. Each key had one `expired` event before any other, an invalidation, and an entry in its prefix's feed. |
| Data beyond memory, and an edge | No read or scan showed a closed key. The edge gave all 300 invalidations, and each of 33,000 events once. |
| Put-backs, from a node and an edge, into queues that had closed meanwhile | No queue came back, and a live one got its element. |
| Disks with 60 and 20 MiB free, with a leader and then all nodes killed | No key came back, or ended early or late. At 20 MiB the same commands were refused as at a24aee12. |
| `kestrel` with three chronyds, whose time was right, 3 s ahead or 3 s behind; a leader paused, and one or all daemons killed | The same, to 10 ms. |
| A folder and a backup of a24aee12, with keys falling due | The folder opened in new, old and new again, and was upgraded. The backup was restored at level 3. The old build refused both at level 4, and said why. |

The move into `replica/stamping` and `replica/clocks` (9f8bf643) was read beside the old code. No change of behaviour was seen.

## Not tried

Readers, forced recoveries that lose entries, backups in S3, notices together with a daemon, power loss, and any of the faults above with distance, apart from the daemons'.
