# Testing the fixes to c38c3840

All of this but the costs ran on a machine whose load was mostly 60 to 100 on 32 cores. So it judges answers, and not times.

## The demonstrations

At c181da85, 84 of the 87 scripts for crashes, the edge, backups, imports, answers and security were quiet, in one run each. So were all 45 of earlier releases' bugs.

- [The unseen bad clock](../bugs/unseen-bad-clock-gives-stale-reads.md) still shows.
- [The flood beside the kept log](../bugs/heavy-writes-stop-the-backup-of-the-log.md) left it 12.7 s behind, where the script allows 8. An earlier run had 6.8 s, and a later one 1.8 s, on six cores of its own.
- [The stop before a scan](../bugs/stop-and-cut-repeat-a-write-before-a-scan.md) reaches no verdict, since its write no longer starts. An adapted copy was quiet, and has had no second reader.

## Attempts to break the fixes

Three tests of up to half an hour, each by someone who had not written the fixes, made fifteen finds. Each has its page among [the bugs](../bugs/README.md). None was a fork.
Nobody has tried to break the fixes of those finds. Nor were these tried: limits inside scripts and transactions, memory charges, changes to a shared login, and an edge that follows a restore.

Leads:

- A write behind an `XREAD BLOCK` of 170 s got `UNKNOWN too old` at an edge, once.
- `XREAD BLOCK 0` returns null when a reload takes an unrelated right away.
- By reading, `forbidsWriteInDoubt` does not match the error of a right that was lost.
- By reading, an import repeats `PEXPIRE` after a slow write, even if an application has rewritten the key. A large hash, set or sorted set that changes and keeps its size is not named.
- By reading, a keeper of c38c3840 prunes objects and not their receipts, so a mixed cluster may report false losses. After a change of `to`, timelines begin again at 1.
- By reading, a restore to a time misses the late dates of a reader that the keeper hears, but that hears no voter.

## The record

This is [the extended recorder](testing-c38c3840.md).

| run | commit | verdict |
|---|---|---|
| A rolling upgrade from c38c3840 under faults, with kills, snapshots, a rollback and `perch upgrade` | 0d131dc7 | Passed. |
| All kinds of request, with faults, imports and backups | c181da85 | **Failed** two checks, where c38c3840 failed 17. Edges closed 8 connections, those that we read all [of the user whose writes are forbidden](../bugs/long-outage-closes-an-edge-connection.md). And the log had an import's deletions of its own spare keys, which the recorder does not know. |
| All kinds, with power cuts and full disks | c181da85 | **Failed** two. Edges closed 5 connections likewise. One `SCAN` of a few keys [took two steps](../bugs/mass-expiry-fails-a-scan.md), which the judge counts as a stale read; such a scan now takes one again. |
| All kinds, with faults, imports and backups | 6004b3ee | **Failed** three. Edges closed 6 connections as above. The import's spare keys again, and one `DEL` of them whose result the replay did not give, probably because it leaves out the imported keys. |
| All kinds, with power cuts and full disks | 6004b3ee | **Failed** one. Edges closed 11 connections as above. |
| The rolling upgrade | 6004b3ee | **Failed** one. An `XREAD BLOCK 700` at an edge got null, although 172 entries had been acknowledged before it. [The edge was stopping](../bugs/stopping-edge-gives-a-stale-null.md). No write was lost, and no node forked. |

`perch verify` on 6004b3ee has no verdict: it had six cores, and we cut it short after 150 s. One of its takeovers took 1.014 s.

Edges closed 31 more connections after outages, which the recorder only notes. We did not trace those. In each run, 0.07 to 0.5% of edges' replies took over 3 s.

## What the fixes cost

`perch bench --workload steady --keys 200000 --duration 8s --warm-up 4s --max-clock-offset 1ms`, three times in turn, on an otherwise idle machine of 32 cores. No request failed, and no answer was wrong.

| read p99 in ms | c38c3840 | a34d0d8f |
|---|---|---|
| `--client in-order --reads 20000 --writes 2000` | 0.68, 0.76, 0.75 | 0.78, 0.73, 0.73 |
| `--client edge`, the same rates | 1.18, 1.16, 1.28 | 1.24, 1.33, 1.22 |
| `--client tagged --once --reads 25000 --writes 25000`: all void, since the generator was late | 2.57, 2.48, 2.36 | 2.40, 2.49, 2.50 |
| CPU seconds of all three | 474, 464, 462 | 480, 476, 472 |

Write p99 was 297 to 302 ms in both. The three together took 1.7 s longer.
An earlier turn against 6bb89d0a was alike. Its void third row, at 50,000 of each, had 3.16, 2.55 and 2.27 ms before, and 2.81, 2.48 and 3.52 after.
