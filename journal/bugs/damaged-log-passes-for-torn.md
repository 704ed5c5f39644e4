# Damage to a crashed node's newest writes passed for a torn write

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** A node acknowledged 40 writes, each with its own sync, and was killed. One bit of the tenth was then flipped in its write-ahead log.
As a sole voter it started with no warning, and answered nil for 30 of the keys. `perch backup folder`, on that folder and a stale one, exited with 0 and lacked the same 30. Each showed in five runs of five.
Where other voters had the writes, the node caught up from them, and nothing was lost.

**Cause.** Pebble drops a bad chunk and all that follows, unless a chunk in a later block of 32 KiB says that the file had been synced past it. That missed three kinds of damage:

- any in the last block;
- any in a database's first file, whose chunks carry no synced offset;
- much of it among large writes, since Pebble 2.1.7 leaves the bytes of full blocks out of that offset.

**Fix.** The store syncs each batch of the log before it writes the next. So a bad chunk that another batch follows is damage, whatever the offsets say. `checkLogWAL` in `store/wal.go` looks for that before Pebble opens the log.
The node then does as with any damage: it sets its data aside, or stops if it is the only voter. `perch backup folder` refuses without `--skip-log`.

Behind a bad chunk the search has to read users' values, and one of those can be made to look like a batch. So each batch now begins with 16 random bytes that no user sees, which are kept in `data/log.mark`.

**Tests.** In `store`: `TestOpenReportsDamageThatLaterWritesFollow` fails without the fix, in five of its six cases. `TestADamagedWALIsNotTakenForATornOne` flips bits and zeroes sectors throughout a file, and tears its last batch.
`TestAValueThatLooksLikeABatchMakesNoTornWriteDamage` and `TestTheRestOfAReusedWALIsNoDamage` hold the other side. The tester's two cases now refuse, and their controls keep all 40 writes.

**An attempt that failed.** At first a batch counted if it had the file's number and a likely sequence number. A second tester guessed both, in a value of 1 MB. Files were then reused, so every later start read that value behind the log's end,
and all three voters set good data aside after a clean stop. That version also searched only one block, and so missed two lost sectors on either side of the last block's start. Both cases now pass.
A third tester found that a mark which crosses the end of a block was missed. That is mended too (`TestDamageIsFoundWhereverTheLastBatchBegins`).

**Cost.** Each batch is 18 bytes longer. Earlier releases pass over the mark, so the format's number stays. A start writes one more small file, and reads the log's newest write-ahead file twice; we did not time that.
A voter with such damage now starts empty, where it used to pass for one with an old disk. So if all of three voters have crashed, the restart [waits for `perch recover`](damaged-disk-holds-up-a-restart.md).

**What cannot be noticed.** Damage that reaches the beginning of the last batch, or lies within it, leaves what a crash in that write could have left. [A count outside the log](sole-voter-drops-a-damaged-last-write.md) now shows that.
What an earlier release wrote has no marks. There the search goes only by the chunks that can be followed from the start of a later block.
