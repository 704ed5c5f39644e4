# The log's syncs: zeros ahead, and a copy beside

**50 unpipelined writers at a sole voter now get 0.8 to 1.0 of Valkey's rate, where they got 0.7. One writer gets 0.6, where it got 0.4.**

## The problem
An unpipelined write waits for syncs, and little else. A sole voter made two in a row for each batch: that of the write-ahead log, and then that of [a count](bugs/sole-voter-drops-a-damaged-last-write.md) which tells a damaged last batch from a torn one.
The first also had to commit the file system's journal, since the file grew.

| a write and `fdatasync` on ext4, µs | 4 KiB | its processor time | 64 KiB |
|---|---|---|---|
| appended | 80, 93 | 29, 39 | 211, 271 |
| into preallocated space, as before | 95, 96 | 40, 41 | 164, 283 |
| **over zeros** | 53, 53 | 21, 22 | 79, 79 |
| and with `O_DIRECT` | 44, 45 | 13, 15 | 63, 66 |

On another machine the last three took 355, 200 and 170. `O_DIRECT` was not built: Pebble's writes are not aligned, and it gains a sixth.

## Zeros
Pebble can reuse old files, which would be free. But it may then [replay a user's old value](bugs/damaged-log-passes-for-torn.md) as a batch. Zeros it reads as the end of a crashed log, and so do earlier releases.

Zeros double the bytes, so a file gets them only while its syncs average under 32 KiB, and only after 64 of those. Each step is at most 256 KiB. So heavy writes, and the state's log, write none.

**A wrong guess.** Over zeros a power cut can keep a batch's later sectors and lose its first. We expected Pebble to take that for damage, by the synced offset in the later chunk. It does not: `TestANodeStartsWhicheverSectorsOfTheLastBatchAreLost`.

**Nearly missed.** At first the zeros went only into preallocated space. The tests' disks in memory have none, so no crash test would have met them.

## The second sync

| option | a write waits for | why not |
|---|---|---|
| Leave the count unsynced. | one sync | After a power cut, damage to the last batch loses an acknowledged write without a word. A trial with zeros gave 50 writers 50,000 to 58,000 a second, against 26,000 to 32,000. |
| Write the count beside the log. | one | A crash between them would look like damage, and the node would refuse to start. |
| Sync the count beside the next batch. | two | Only the wait for a turn gets shorter. Reasoned to gain a sixth. |
| Start the count's write, and let the log's flush cover it. | one | It rests on how one file system flushes. |
| Put a second copy in the same file. | one | One cut or zeroed stretch takes both. |
| **Sync a copy of the batch in another file, beside the log.** | the slower of two | |

With a copy there is nothing to tell apart. If the log lacks a batch that the copy has whole, it goes back in, whatever took it. If neither has it, it was never acknowledged, or two files are damaged. The count had that limit too.

- There are two places, used in turn. With one, a power cut during the next copy would leave no evidence of the last batch.
- A start writes what the copies show into the count, and erases them. So a start that is refused hides nothing, and no copy outlives its number.
- Each copy's sync covers the count of the batch before. The last count is synced within half a second, and at a stop.
- A batch of over 64 KiB gets no copy, and has its count synced as before. It is worth two syncs.

## The first form was weaker than the count
The copies had a file of their own, `log.last`, and the count was synced only twice a second. So after a power cut, [two cases](runs/testing-the-log-on-disk.md) lost half a second of writes without a word, where a24aee12 refused to start.

| a damaged log, and | now |
|---|---|
| a damaged `log.last` | There is no such file. The copies lie in `SYNCED`, behind the count. So it takes the same two files to hide a loss as in a24aee12, which takes any damage to `SYNCED` for a count of zero. `TestCopiesHideNoLossThatTheCountAloneShows` harms each file in turn, with copies and without. |
| a24aee12 starts next | Copies begin only once a checkpoint of level 4 is synced, and a24aee12 refuses such a folder. Until then the file and its syncs are those of a24aee12. A copy therefore needs no mark any more. |

One round of syncs can do no better. Nothing on the disk then says that the round ended, so damage to both a batch and its copy looks like a power cut that tore both.
To refuse that start would take an operator after an ordinary power cut. A count that runs ahead would keep a24aee12 out too, but also after a plain crash, while the way back must be open.

## Figures
One node on three cores of an otherwise idle virtual machine, with `valkey-benchmark` on a fourth, in turn with f1abfd6c. Valkey has `appendfsync always`. Runs took 2 to 3 s.

| writes a second | f1abfd6c | now | Valkey |
|---|---|---|---|
| one writer | 923, 1,012, 1,022 | 1,353, 1,381, 1,506 | 2,219 to 2,577 |
| 50 writers | 24,300, 27,200, 29,700 | 28,100, 35,400, 37,800 | 34,900 to 41,300 |

The two changes were timed apart only in the trial, where zeros alone gave 50 writers 30,000 to 38,000 against 26,000 to 32,000, and one sync alone 36,000 to 44,000.
A lone write still costs four times Valkey's processor time. It wakes six goroutines in turn, and the loop's round is a quarter of it.
