# A node that restarts with less memory loaded every token

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** A node with `--memory 12GiB` kept 130 replies of 1 MiB under `ONCE` tokens. Restarted at once with `--memory 128MiB`, it took 198 MiB. With three million short tokens it took 405 MiB.

**The cause.** Every node must know every live token, or a repeated write would apply twice there. Tokens were looked up only in memory. A lower limit holds only for new tokens, and the old ones stay for about 160 s.

**The fix.** Tokens are saved under their slots anyway. A node whose tokens exceed its own memory for them now leaves the oldest on the disk (`kv/overflow.go`), at a start, after a snapshot, or while it catches up.
It finds them by hash tables of 8 bytes a token, all but one of which are in scratch files. A token leaves the memory only once a checkpoint has it, and a look-up compares the whole token.
So no reply depends on where a token is, and nothing in the log or on the disk has changed.

**A second cause.** The three million tokens then still took 140 MiB. The store's write buffers grow with `--memory`, and a start reads all that they held. A clean stop now writes them out, unless the disk is nearly full.
With both fixes that case took 105 MiB, and 30,000 repeats got their first replies.

**Tests.** `node.TestARestartWithLessMemoryStaysWithinIt`, `TestACleanStopLeavesNoWriteBuffersForASmallerNode`, `kv.TestARestartWithLessMemoryKnowsEveryToken` and `TestNoReplyDependsOnANodesMemory`, with the mutants `overflow/*`.
In the simulator, every other node now has room for only a few tokens.

**Cost.** While tokens are on the disk, each `ONCE` write reads the scratch files, and a repeat reads the store, on the loop. Those 30,000 repeats took 1.2 s, against 0.5 s from memory.
A clean stop has up to two write buffers more to write. A node that cannot read its scratch file, or finds it damaged, exits.

**A third cause.** If the node crashed, or stopped on a nearly full disk, the next start still read its write buffers. After a kill at `--memory 12GiB`, a start with 128 MiB took 178 MiB. Pebble holds the whole of its write-ahead log in memory before it writes any of it out.
That now fits in [the least `--memory`](small-node-passes-its-memory.md) (`node.TestACrashLeavesNoWriteBuffersForASmallerNode`). If the files' sizes show that it would not, the node does not start, and says how much memory it needs once (`store/replay.go`, `node.TestAStartThatWouldPassItsMemorySaysHowMuchItNeeds`).
A node's own buffers are under a tenth of its memory, so a restart with the same setting is never refused.
Before that we tried two ways round it, and kept neither.
- Giving memory back to the system after each of the two databases has opened. The start still took 162 to 178 MiB in three runs.
- Write buffers of at most 16 MiB, in place of 64. The start then took 91 to 110 MiB, and `BenchmarkStore` with 5 million keys was no slower, in two runs of each on a busy machine.
  But a crash under load can leave four full buffers in each database. And the buffers are what carries a node through a stall of its disk, and they set the sizes of all levels.
  We could not repeat the runs with 200 million keys or 100,000 writes a second, in which [full buffers stalled writes](../write-path.md).

**Second reading.** The scratch files had no checksums, unlike all else on the disk. With one of them zeroed, as a failed write may leave it, the node missed a live token and applied its write twice.
Each block of 256 bytes now has a checksum in memory (`kv.TestADamagedIndexAppliesNoWriteTwice`). By reading, we found no other way to miss a live token or to find a dead one.
The flush at a clean stop comes after the last save, and a write that fails in it ends the process, so a full disk cannot hang it.
We did not measure look-ups when the kernel has no room to cache the scratch files. Each `ONCE` write then reads the disk once for each file, on the loop.

**Third reading, of the checksums.** By reading, we found no fault. Every search reads whole blocks, also the short one at the end of a file, and the sums are taken from memory and not from the disk.

**Why not replay in pieces.** Pebble 2.1.7 schedules its first flush only after `replayWAL` has read the last log, and has no option for that.
To hide the later logs from it, or to replay them ourselves, would put new code between a crash and acknowledged writes. We did not think that some tens of MiB were worth it.
