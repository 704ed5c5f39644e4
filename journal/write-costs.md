# Where a write's time goes, with batches

This is from before [the applier had a goroutine of its own](applier.md), which has later figures.

**The target of 275,000 `ONCE` writes a second in five regions is missed.** On four cores for each node, the cluster refuses nothing at 200,000, and peaks at 210,000 to 230,000. Its writes meet their limit at 100,000. The limit is the loop, which still runs every command.

## Five regions

`internal/lab/cases/writes.sh` on an otherwise idle virtual machine of 32 processors: `kestrel`, clocks within 1 ms, 2 million keys, 100,000 reads a second and a read-back for every tenth write, the Go client with sessions. Each row is one run of 12 to 21 s, and gives the worst region's p99 in ms.

| offered | served | write | read | `PING` | the generator's lateness | cores: leader, follower |
|---|---|---|---|---|---|---|
| 100,000 | all | 302 | 2.6 | 2.8 | 1.5 | 1.8, 1.5 |
| 200,000 | all | 421 | 23 | 4.4 | 1.4 | 2.6, 2.3 |
| 275,000 | 211,000 | refusals | 82 | 14 | 1.6 | 2.6, 2.3 |

The generator was over 1 ms late, so by the project's own rule these runs are void for latencies of that size. No lease lapsed in them. No run lasted ten minutes, so nothing is known of memory once sessions and the stream are trimmed.

With the leader paused for 3 s under 275,000 offered, the two regions that were refused nothing stalled for 843 and 891 ms. The other two were overloaded already. An overload is not shared evenly: the regions nearest the leader get the refusals, because the same queue is a larger part of the time that they allow a write.

## What was in the way

| | served of 275,000 |
|---|---|
| at first, with two cores for the emulated network | 85,000 to 167,000 |
| four cores for it | 189,000 |
| the same over TCP; and with the data in memory too | 127,000; 137,000 |
| the emulator relays datagrams in batches, and the client's check is mended | 211,000 to 230,000 |

The two changes of the last row were not measured apart.

`PING` had a p99 of 5 ms even at 100,000, which looked like the nodes' fault. A profile pointed to the Go client. Twenty times a second it checked each call's deadline under the connection's lock, with a miss of the cache for each of thousands of writes in flight. The deadlines now lie side by side. With that and the emulator's change, `PING` fell to 2.8 ms, and the generator's lateness from 4.2 to 1.5.

## The roofline

A write is about 170 bytes in the log, so 275,000 a second are 47 MB/s to each disk, and 190 MB/s from the leader. Neither is near a limit. A write needs perhaps five misses of the cache, which overlap, and about a microsecond of instructions. So one core could apply about a million a second. For 275,000 with rounds short enough that no reader notices, the loop may take about 2 µs for each.

It takes 3.85. These are from the leader's profile at 182,000 a second, in a run whose host was short of processors:

| on the loop | µs a write |
|---|---|
| the table: fetching ahead, and `Put` | 0.25 + 0.73 |
| the session: looking up and adding | 0.68 |
| the command itself | 0.42 |
| on receipt: parsing for keys, marks and the log | 0.49 |
| parsing again before it runs | 0.30 |
| the stream and the changes for the disk | 0.27 |
| stepping, accounts, replies, its own clients and the protocol | 0.7 |

| beside it, at 211,000 | µs a write |
|---|---|
| the connections, reads included | 2.0 |
| sending the log to four peers | 1.4 |
| sorting and ingesting the state | 1.1 |
| receiving datagrams | 0.4 |
| touching fresh memory | 0.3 |
| saving the log | 0.15 |

Compactions hardly ran in so short a time.

**What is next.** A round that runs 2,048 commands takes 8 ms, and every message waits for one. That is why writes and held reads slow down well before the peak. An applier on a goroutine of its own would take 3.1 µs off the loop, and a node has 1.5 cores to spare for it. That applier would still be 85% busy at the target, so the table's `Put` and the session's record must get cheaper too.

## One node

Plain `SET`s, 4,000 in flight, on five cores of a busy machine, which makes the rates rough:

| | writes a second | µs of the process | µs of the loop |
|---|---|---|---|
| 18a8f9c | 123,000 | 19.6 | |
| slots run in log order | 187,000 | 12.9 | |
| batches, and the inbox | 250,000 | 9.6 | 2.7 |
| flat marks and the gathered state (from here on, the data is in memory) | 245,000 | 6.9 | 2.4 |
| estimates and replies off the loop | 320,000 to 389,000 | 7.5 | 1.7 |

The last step costs more in all, and is worth it because the loop is the limit. Clearing a reused op in place showed no gain in a benchmark of parsing, although a node's profile gave the copy 4% of the loop.

Against Valkey with `appendfsync always` on the idle machine, in runs of 3 s: 391,000 to 525,000 a second, which is 1.24 times Valkey's rate. It was 0.5, and the goal was 2. On the busy machine it was 1.17.

A lone write to five idle nodes without distance takes 2.0 to 2.2 ms at the median, and took 2.1 at 18a8f9c.
