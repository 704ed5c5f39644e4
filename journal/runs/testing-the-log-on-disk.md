# Testing the log on disk, and the tests that were changed

Someone who wrote none of it tried [the zeros and the copies](../log-syncs.md), and the cuts in the applier's work, on real processes.

**One kind of damage that a24aee12 noticed went unnoticed, and is mended. Two more still do, for the writes of the half second before a power cut. Each takes a damaged log, and a third thing. No write was lost without damage, and no answer was wrong.**

## A sole voter's damaged folder
The node ran on ext4 in a loop mount, and was stopped right after 300 acknowledged writes. For a power cut, only what had reached the device was kept. `SYNCED` then said 8, where a24aee12's said 315.
Each copy of the folder was damaged in one way, opened, and read.

| after a power cut, the write-ahead log | and | a24aee12, on its own folder | before the fix | now |
|---|---|---|---|---|
| is whole | `log.mark`, `SYNCED` or `log.last` is missing or damaged | whole | whole | whole |
| lacks one or two batches, or has a bad bit in the last | | refused | whole | whole |
| lacks more, has a hole, or is missing | | refused | refused | refused |
| lacks one batch, or nine | `SYNCED` is missing or old | **lost** | whole, refused | whole, refused |
| the same | `log.mark` is missing or zeroed | refused | **lost** | whole, refused |
| the same | `log.last` is missing, old or zeroed | | **lost** | **lost**, if under 0.5 s old |
| lacks its end | a24aee12 is the next to open it | | **lost** | **lost**, if under 0.5 s old |

Lost means that the node served without acknowledged writes, and said nothing. After `kill -9` the count is current, and the new build lost nothing in any row. `perch backup folder` agreed with the node in the second and third rows.

**The fix.** A copy counted only with the last run's mark, which has no checksum. Now a copy beyond the count needs no mark, since a sole voter of an earlier release counts each of its own batches durably. `store.TestADamagedMarkOrCountHidesNoLostWrite` failed without that.
To take such a copy only as evidence would be simpler. But a node could then refuse to start with no damage at all: after a torn batch, and a start of a24aee12 that wrote nothing.
Its author then found that such a copy could make a cut log seem cut at the next start too, so a start now erases the copies.
The price, by reading: if a24aee12 has served from a log that lost its end, and stops one or two batches short of the copies, they go in behind its own.

**What was left,** and [has since been mended](../log-syncs.md#the-first-form-was-weaker-than-the-count). The row with `log.last` takes two damaged files, as the row with `SYNCED` did before. For the last row, the changelog says to start the new release first.
The count is now also synced twice a second. With the power cut 1.2 s after the last write, none of the 37 cases lost anything unnoticed.

## What passed

| trial | checked |
|---|---|
| 24 kills and power cuts under load, some during a start, with a24aee12 and the new build at random. Values were on both sides of 32 and 64 KiB. | 24,142 writes; 16 more turns after the last fix |
| A disk that another program fills, and a kill and a start while it is full, three times | 13,183 more |
| One voter, two, three, two and one, with a power cut of the first after each step | 2,605 |
| Random pipelines at three voters beside Valkey: strings of up to 300 kB, large collections, `COPY`, short and long scripts, wrong arguments | 158,760 replies, and 105,141 with one voter on a24aee12 |
| `GET` of 70 kB, while its key gains and loses a deadline at one size of record | 192,500 replies |
| A session's numbers out of order and repeated, around the edge of their filter | 100,562 replies; none ran twice |
| Folders and backups of formats 3 to 6 | the tests in `node` |

Not tried: a device that keeps only some sectors of a write (`lab/powercut` and the store's tests do that in memory), XFS, ZFS, damage under TLS or with shares, and a24aee12 on a folder that the new build has founded.

## Changed tests
This covers those changed since f1abfd6c, but for the feed's, exports' and imports'.

| test | verdict |
|---|---|
| `TestNoVoterGetsAShare`, two mutants, and a case each in `config` and `store` | **Lost, and given back.** Every test runs with voters' shares allowed, and no release does. They now call `roster.ShutGate`. |
| `operate`'s backup from folders of shares | As strict. Shares that add up are now a backup, which it restores. Too few are still refused. |
| `perch verify`'s `torn-tail` | **Too weak, and mended.** It cut the file that was written last, which is `SYNCED`. It now passes over files within one sector. |
| `gather_test.go` | As strict. It compares the two fields that an audit had. |
| Bull's large jobs | The old test was wrong about today's clients. Jobs of 30 kB from before format 6 keep the limit, and no test shows that now. |
| The last write of a sole voter, and a log that is cut in half | As strict. Small batches have tests of their own. |
| `TestR32AHorizonCountsOnlyWithItsSlots`, `TestR35VotersRestartThoughAReaderWithAShareIsAhead`, the patterns in `notify` | Changed only to reach the same state as before. |
| Mutants that were pointed elsewhere | By reading, each removes the same guard. `R35/a_source_contains_the_share` now needs three patches. |
| `TestR32AHolderBehindABadLinkGoesPlainUntilItHeals`, 4 to 12 s | Right. The policy's shortest spell is 10 s, and it takes 9.9. No read may be slow, as before. |
| `TestALeaderThatTookOverStampsAtOnceWithoutHorizons`, 20 to 300 ms | Right. Its seeds take 0 and 256 ms, and the fault that it is for would add 500. It has no mutant. |
| `TestALightLogKeepsToSmallPackets`, 3.6 to 1.2 MB a second | Right. Large packets begin at 3 on purpose, and 3.6 has a test of its own. |
| `TestANodeCatchesUpFromAnotherThanTheLeader`, 18 to 34 MiB | Left. Two windows of 16 are allowed by design, though six runs took 7 at most. **It passes by luck:** in seeds 2 and 4 the reader does not serve within 5 s. Seed 2 fails at f1abfd6c too. [The system was wrong](testing-the-last-points.md#a-test-that-passed-by-luck). |

## Two tests that passed by luck
`TestNarrowWritesAreNearTheirFloor` was wrong, in four ways. Its limit of 20 ms stays, and in seed 1 none of the new allowances applies.

| cause | seen in | now |
|---|---|---|
| With some clocks the planner chooses notices. Most writes are then up to 67 ms under the old floor, and a few 37 over. | seeds 2, 6 | Such writes have R30's floor, from distances and true clock errors. On average each region's must stay within 12 ms of the old floor. Without that check, the test no longer caught [notices that do not pay](../notices.md), which now have a mutant. |
| Notices begin within the measured time, and the first writes take up to 52 ms longer. | 10 | It measures again, once. |
| A read meets a write by chance, which brings stop times. | 14 | Reads and writes have different keys. |
| Three rare reads in 17 s keep a region as a responder. | 7 | A region with two or more in the planner's window counts in the floor. |

Both forms pass 16 seeds of 16, with a p99 at most 12 ms over the floor. Our first guess was that meetings caused all of it. With the keys apart, seeds 2 and 6 still had notices.

`TestAWrongInputIsNoticedWithoutAWholeVoter` failed 5 times of 10. Its authors have mended both causes: a value of `00`, and a keeper that took itself for the last copy.

The other 178 new tests outside the simulator ran 10 times each on a busy machine, and those of `bubble/cluster` 20 times. None failed. That would seldom show a test that fails once in 50.
