# Testing reused memory, and a sole voter's copies

A tester who wrote none of it attacked [a write's reused memory](../write-garbage.md) and [the copies in `SYNCED`](../log-syncs.md). All runs had four cores of a very busy machine.

## What broke
**A small node passed its memory by 200 MiB.** [The collector's new room](where-the-time-goes.md#with-room-for-the-collector) is twice a heap that is full of pointers, as an overloaded one is. The smallest store has almost nothing to lend.
A build without the pools of reused values grew as much. A node's room is now at most a quarter of what lives, or 32 MiB if that is more. Edges keep their rule.

| three nodes of 256 MiB, under pipelines without bound | a24aee12 | dd46bdd5 | before the mend | now |
|---|---|---|---|---|
| each node's peak over four kinds of load, MiB | 305 to 324 | 278 to 286 | 422 to 469 | 285 to 295 |
| with shares | | 276 to 291 | | 256 to 269 |
| small `SET`s carried in 8 s, thousands; three runs in turn | | 581, 481, 653 | 704, 647, 867 | 552, 576, 506 |

So the bound costs such a node about a quarter of its writes in an overload, which puts it back at dd46bdd5. The peaks are of one or two runs each. Nodes of 512 MiB now reached 477. The bound was not tried on 30 machines.

**A read of over 10,000 keys was refused as a write,** if an edge had it between two writes of a pipeline. The node serves such a read by a row that says it is a write, and the new encoder trusted that row: `TestAKeptReadMayNameMoreKeysThanAWrite`.

## What held
**No use of memory that was given back was found.** In a private build, a goroutine that nothing waits for wrote over it, so the race detector would report any later use.
That covered pendings, quotes, drafts' heads, the window's blocks, mutations' blocks and large input buffers. For the records, the window's halves were cut to 256 KiB.
The short tests of the server, the node and the clusters on simulated time ran that way. So did three judged records with faults: a sole voter, three voters with drains, and three nodes with shares. A fourth, of six nodes, ran without the detector.
None had a wrong answer. The first failed one check, since the judge did not know that an edge which reaches no node closes a new connection.

**The copies.** A sole voter on ext4 lost power or was killed, and then its log and one more file were damaged. A loss was silent only if both the log and `SYNCED` were harmed, as in a24aee12.
The bytes that matter differ: just after a power cut, only the copy shows the last batch. a24aee12 refused every folder that had copies, and spoiled none.
No acknowledged write was lost in six power cuts around `perch upgrade`, 14 cuts and kills after it, three full disks, or cuts while voters came and went.

The changed tests of `synced_test.go` are as strict as before. The case of a copy from an earlier run needed a release that starts without erasing copies, and no such release opens that folder now.

**Two blocking pops got no reply for 12 s** in an earlier record, while all links stalled. Both had an attempt in the log, so [the edge rightly waited](../../docs/clients.md) for their outcome. The one element that was taken was put back.
That record's network ran in a starved process, which probably caused the stall.
