# Loose ends

What reviews and fault runs had left suspected. Each was first shown by a test that failed.

## A source that sends next to nothing
A node that needed a snapshot kept to one source for as long as it heard that peer's reports, so that a broken transfer could go on. A source that
trickled, or failed every transfer, kept it waiting for ever. So did one that sent the snapshot and then withheld the log, or trimmed it each time.

| option | |
|---|---|
| Change the source after any failure. | Loses hours of a large transfer to one broken connection, and a trickle never fails. |
| Demand a fixed rate. | If the narrow link is the node's own, no transfer ever ends. It is a mutant now. |
| **Demand 32 MiB in 30 s, and double the time at each change** (`replica/catchup.go`). | A slow link wastes less than the patience that it ends with. A source just above 1 MiB a second is kept, though another might be quicker. |

A review found that this threw away any length of transfer for one lull of 30 s. A source now also earns a quarter of the time for which it has kept up.
It also found that a node went back to its last source for its next snapshot, however far away.

The replica judges and the host only counts bytes, so the simulator covers it. The host also says whose snapshot arrived. Before, the replica assumed that it was the peer that it had
last named, which a moment's silence during the transfer could change.

## Two crashes while founding
The log is synced before the first checkpoint. The store took a second batch of log without a checkpoint for damage, and two crashes between the two syncs leave just that.
One crash also left entries in the log of an empty node, which might next found another cluster. Now each batch notes whether the checkpoint was there, and an empty node drops its entries.
Syncing the checkpoint first would leave a founder whose disk does not count (R14), and a cluster of one could then never start.
At first only saves left the note, so a batch that dropped entries cleared it until the next save. It now belongs to the log, and every batch leaves it.

## Writes behind a slot that is held up
An origin counted its writes until they were released, but they stay in memory until they are settled. R10 ends such a wait in a second or two, so we could show growth without
bound only with R10 off. A second of large writes is a great deal, though. Counting writes until they settle would make a narrow range queue behind a wide one in any pause. So there is a
second, larger bound, on what has passed: four times what a node may have in flight.

## `UNKNOWN` after 4.18 s
A write could wait 0.1 s for its turn, 0.4 s for the loop, 3.4 s in the replica and a beat to be noticed: 3.95 s, before any time in a socket. The wait for the loop now counts, and the limits are
3 s and, behind a pipeline, 3.2 s. The price is that a write which would have been answered in the next 0.4 to 0.6 s gets `UNKNOWN`. No limit in the node can cover a machine that stands still for longer than the rest.
In one run from outside since, of three overloads of `seven` on four cores (`-mix flushes -rate 150 -seed 97`), the slowest of 9,877 writes was answered in 3.22 s.

## Reads that miss the table
The node is that of [performance.md](earlier-figures.md#data-beyond-memory), at 69c5cb4. Uniform reads, from `redis-benchmark -c 8 -r 23000000 GET ent:0000__rand_int__`, nearly all miss the table. They ran at 34,000 a second and cost 108 µs of CPU each, 20 s after the loading. In three runs
after a restart, they ran at 37,000 to 39,000 a second and cost **86 to 89 µs** on 32 cores, or **59 to 61 µs** with the node kept to four. Over a third of the former is system calls.

That is 86 to 108 µs of CPU on 32 cores, against 41 µs for 1cba982 in another sitting. It was not the setting of `malloc` in 69c5cb4: the commit before it was no quicker.
We ran that test on 1a57629 and 1cba982 in turn. Each loaded its own data, and was restarted for each run. The node had two cores of a busy machine, and `redis-benchmark` a third.

| four runs of 300,000 reads | 1a57629 | 1cba982 |
|---|---|---|
| µs of CPU a read | 51, 46, 49, 46 | 36, 47, 44, 44 |
| thousands of reads a second | 27, 28, 28, 30 | 39, 31, 33, 34 |
| bytes taken from files, for each | 3,900 | 3,800 |
| share of the profile in Pebble's look-up, and in sending the reply | 49%, 32% | 51%, 31% |
| in `poll`'s workers | 11% | it has none |

We had suspected the later settings of compaction, but the store's share is the same. What is new is a hand-over: a worker reads the request, finds that it needs the disk, and wakes the connection's goroutine.
That is the price of workers that never wait, so we left it. With idle cores such a wake-up is likely to be a thread's, which may be why a read costs more on 32 cores than on four. That is a guess: we did not profile it there.

## For operators
- A leader that was cut off, or left among empty voters, still named itself in `INFO` and `perch_is_leader`. That kept the alert for a missing leader quiet.
- `perch member remove` did repeat an order that had no effect. But "too few voters would be running" was a final refusal, although a moment's silence causes it.
- For up to half a second after `perch roster unpin`, `show` still gave the pin as the reason. A reason is now shown only for the setting that it was made for.

## A test that timed its own load
`TestHotKeysOutliveTheirLeader` timed the resumption by each region's next write, of ten a second at random. A gap of 740 ms in one of its 32 regions and trials fails it, which about one version in 50 will draw.
It now also sends a write from each region at the fault. That alone would be more lenient, so it also bounds the stall of every write, by `kestrel`'s 750 ms.

| 8 trials | old test | new test |
|---|---|---|
| as it is | passes; in 500 trials, resumes of up to 920 ms with no stall over 648 | passes, at 600 ms |
| the same system, with four writes a second in each region | **fails** twice, at 1,043 and 1,052 ms | passes, at 630 ms |
| a patience of 300 ms, so that writes stall for 800 | **passes** | fails every time |
| a patience of 700 ms | fails every time | fails every time |
