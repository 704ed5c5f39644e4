# Two megabytes of writes overran the headroom, and every voter exited

Status: fixed.

Found by a test of full disks at c38c3840, by someone who did not write the code.

**How it showed.** Nodes with 16 GiB of memory started on empty disks, and another program then left 300 MiB free. After 2 MB of `SET`s all three exited, and no write had been refused.

**Cause.** The headroom shrinks with the disk, but the write buffers and sets were sized once, at the start. Pebble's first buffers are small and double, and it asks for 70 MiB of write-ahead log for each.
`growingFile` covered only reused logs, and it too took a megabyte for each write, however short.

**Fix.** Every write-ahead log takes its space one megabyte ahead of what is written. A write buffer is flushed once it holds a sixteenth of the present headroom. Saves are not gathered while a set is larger than a quarter of it.

Our first early flush waited until Pebble had only one buffer. It never came: Pebble leaves small buffers queued until they add up to half of a full one.

**Tests.** `store.TestTheFirstWritesTakeLittleOfTheDisk` and `TestWriteBuffersShrinkWithTheDisk` failed before the fix. `TestANewWriteAheadLogTakesItsSpaceInSteps` had demanded that 5 KiB of writes take 2,500 KiB.
It now demands the same steps of 3,000 KiB of writes, and only the first of 5 KiB.

**Cost.** More flushes and compactions on a disk that others have nearly filled. A program that takes the space faster than the buffers can be written out can still end a node.
