# The eighteenth check from outside

This repeats [the widened record](testing-918943ab.md#the-record), unchanged, on the fixes that followed 918943ab. 83480cde has the last change to the product.

**The check did not pass.** On 83480cde, one of its ten runs failed: a `GET` showed a key 112 ms after its deadline, where the judge allows 100. That is [an open bug](../bugs/far-node-shows-a-key-just-past-its-deadline.md).
No run on any commit lost an acknowledged write, forked, or missed a write in a read.

## The record

Four runs at a time shared eight cores. The table gives thousands of commands, and what failed.

| run | 97343a99 | 2c9790d6 | 83480cde |
|---|---|---|---|
| All kinds | 421: **7 r, 6 v, a scan, 4 out of order** | 289 | 237: **a key 112 ms late** |
| Full disks | 264: **5 r, 4 v** | 225: **a key 136 ms late** | 251 |
| Rolling upgrade from c38c3840, to the newest level | 268 | 242 | 364 |
| Notices | 177: **a scan** | 172 | 215 |
| Tokens | 937 | 732 | 712 |
| Recoveries, with TLS | 229: **1 r** | 238 | 236 |
| Clean stops | 357 | 328 | 224 |
| Changes of members | 343 | 173 | 222 |
| Damaged files | 205: **a scan** | 231 | 198 |
| Outages | 253: **2 r** | 233 | 207 |

- *r* are writes that go-redis repeated behind a wait, and *v* those that ran although their last copy was refused. 89ccb890 mended both.
- The scans [showed no prefix of the log](../bugs/scan-lists-a-key-that-fell-due-meanwhile.md). 469a4988 undid their cause.
- In the four out of order, an edge was killed during a pipeline, and go-redis sent it again. So its reads showed its own later writes. The manual allows that repeat, but the judge excuses it only in another check.

## Other checks

Each ran once, unless it says otherwise.

| check | commit | result |
|---|---|---|
| `perch verify`, on 12 idle cores | 83480cde | Passed, with 35 faults and 246,453 reads. Writes resumed within 691 ms. |
| `TestPausesAfterOtherFaults -idle -writes 25000 -rounds 50`, with `-fault-seed` 1 and 2, each on eight cores of its own | 3382f49c | All 100 pauses cost under 1 s. The medians were 637 and 607 ms. The worst was 980 ms, just after 40% loss. |
| The review's 21 demonstrations of stalls, one at a time | 3382f49c | 20 were quiet. [A second sick voter](../bugs/takeover-with-a-second-sick-voter.md) **shows,** in 3 of 5 trials. Two cut links were quiet only by a hair, at 0.98 to 1.00 s. |
| Its other 92 demonstrations | 2c41a2a4 | 91 were quiet. `stop-and-cut-repeat-a-write-before-a-scan` fails in its set-up, which no longer fits. |
| Its 45 of earlier fixes, four at a time on crowded cores | 2c41a2a4 | 43 were quiet. `slow-disk-stalls-every-write` **showed** a stall of 1,217 ms, and `takeover-is-cold-when-backup-is-down` found no leader in its set-up. |
| Those two, alone on eight cores, as demonstrations of time ask | 83480cde | Both were quiet. |

The scripts `rolling-caches` and `rolling-mixed` of [the sixteenth check](outside-check-16.md) were not kept, so they were not repeated. The record's upgrade stands in for them.
