# Where the time goes, on 30 machines

**The question.** One machine of 32 cores cannot run 30 nodes at the target's writes: its cores are full at 2,000 a second, so it measures itself.
On 30 separate servers, where does the time of a read and of a write go, and what gives way first as the writes grow from 25,000 to 275,000 a second? Which machines are last, and why?

**The smallest cluster that answers it** is the target's 30 servers, a generator in each region, and a time server.

## Method
Five voters of eight cores and 25 readers of four had the round trips of `kestrel`, and default settings. They were virtual machines on shared hosts, with 2 ms between neighbours. chronyd gave errors of 0.6 to 1.6 ms.
Every packet passed through a tunnel, which is one thread on each machine. Each row is one run of 40 s of `steady`, on 10 million keys in memory, with a million `in-order` reads a second, and writes under tokens.
That is the target's servers and writes, but a 25th of its reads and a thousandth of its keys. Each generator checks [what it can know alone](../details/benchmarks.md#one-generator-for-each-machine). Other tenants made most of them late, so the slowest 1% includes their own delay.

- **Phases.** For 12 s, each server read its own `perch_log_slot` every 15 ms. That gives the time at which it passed each stage of each slot, counted from when the leader ordered it, to within about 8 ms.
- **Work** is from `/proc` and the nodes' counters, over the whole run.
- **The limit** of a read is the 2 ms to a neighbour and back. That of a write is its floor of 265 ms, and 2 ms more to reach a node. A phase's limit is its shortest path. The last node can receive a slot after 75 ms, and see a majority accept it after 120. A slot can be released everywhere after 205.

## Before the work on fleets and horizons: db068d78
Times are in ms, for the typical request or slot and for the slowest 1%. Requests are those of the worst region. ∞ means that over 1% failed, or did not get there in 3 s.

| writes offered a second | limit | 25,000 | 100,000 | 275,000 |
|---|---|---|---|---|
| carried | all | all | 96% | **51%** |
| a read | 2 | 5.8; 41 | **374; ∞** | **2,255; ∞** |
| `PING` | 2 | 5.4; 39 | 3.1; 39 | 4.7; 115 |
| a write | 267 | 348; 398 | 926; ∞ | ∞ |
| received by half of the nodes | 40 | 46; 62 | 48; 67 | 175; 596 |
| by 90% | 75 | 81; 93 | 86; 135 | 609; 2,102 |
| by the last | 75 | 91; 133 | 131; **1,429** | 4,202; ∞ |
| seen chosen by half | 103 | 111; 128 | 117; 138 | 204; 637 |
| by 90% | 120 | 129; 148 | 139; 187 | 609; 2,102 |
| by the last | 120 | 134; 172 | 153; 1,429 | 4,202; ∞ |
| released by half | 185 | **262**; 272 | 271; 533 | 1,170; 2,667 |
| by 90% | 205 | 267; 277 | 281; 585 | 1,269; 2,799 |
| by the last | 205 | 274; 321 | 319; 1,433 | 4,318; ∞ |
| the leader: cores computing; in the kernel; in its tunnel | | 1.2; 0.7; **0.8 of 1** | 1.8; 1.0; 0.8 | 1.6; 0.8; 0.8 |
| it sends, MB and packets a second | | 76; **61,000** | **254**; 45,000 | 209; 34,000 |
| its time spent saving the log; its idle time | | 70%; 43% | 72%; 30% | 35%; 43% |
| the median reader: cores computing; in the kernel; in its tunnel | | 0.6; 0.4; 0.4 | 1.0; 0.5; 0.4 | 1.1; 0.5; 0.4 |
| its time spent saving the log; its idle time | | 40%; 48% | 41%; 32% | 28%; 31% |
| reads that waited for a write, and for how long | none | 0.001%, 11 | 0.04%, 78 | 0.05%, 144 |
| reads that went through the log | none | none | 0.007%, 1,932 | 0.03%, 1,716 |
| reads that waited behind those, on their connections | none | 0.14%, 25 | **35%, 583** | **57%, 687** |
| the last to receive a slot, and why | | none was 30 ms late for 87% of slots; then a reader whose host took 1.9 of its four cores | one voter, for 45% of slots: its link from the leader fell behind, with half of its cores idle | a reader and a voter, each for half, with leases lapsed and cores to spare |

**The machines mostly waited,** so the cure is in how they coordinate.
- At 25,000, 90% of the nodes have a slot within 6 ms of the limit. But its stop time is set for the slowest of 30, and so lies 57 ms beyond the limit.
- At 100,000, 90% are still on time. One voter's link is not, every write waits for that voter, and stop times pass before their writes are released. Only one read in 2,500 meets such a write, but a third of all reads queue behind those.
- The one busy part is the leader's way out. It orders 10,000 slots a second, of 2.5 writes each at 25,000, and sends each to nine nodes. So a log of about 4 MB a second costs it 76.

A run of a24aee12 in the same sitting is void. Its keys were loaded by its own `perch bench`, whose values the newer generator takes for wrong ones.

## With horizons, a window and one copy for each region
**The question.** Each of these was measured on one machine, with emulated noise. Do they hold together on real hosts, and do datagrams with a window carry the log there as well as TCP? The same cluster answers it.

These hosts were more crowded: voters lost 1.6 to 2.8 of their eight cores, against 0.4 to 0.9 before. One reader lost half of its four in every run. The build is 6770d335.

| writes offered a second | limit | 25,000 | 100,000 | 275,000 | 100,000, by way of edges |
|---|---|---|---|---|---|
| carried | all | all | 97% | **52%** | **all, and no request failed** |
| a read, in the median region | 2 | 5.2; 37 | 9.0; 504 | 1,239; ∞ | 5.4; 36 |
| in the worst | 2 | 2.3; 1,041 | 4.9; ∞ | 1,689; ∞ | 13; 1,137 |
| `PING` there | 2 | 2.3; 81 | 4.3; 132 | 4.3; 120 | 9.9; 198 |
| a write, in the worst | 267 | 277; 821 | 355; ∞ | ∞ | 323; 937 |
| received by half; 90%; the last (typical) | 40; 75; 75 | 51; 80; 88 | 67; 98; **2,523** | 155; 1,035; 8,345 | 54; 85; **5,921** |
| released by half; 90%; the last (typical) | 185; 205; 205 | 239; 244; 260 | 266; 280; 2,671 | 1,010; 1,246; 8,397 | 251; 264; 6,090 |
| the leader sends, MB and packets a second | | 35; 27,000 | 111; 27,000 | 220; 56,000, and drops 2,900 | 101; 28,000 |
| each other voter sends, MB a second | | 28 | 85 | 108 | 87 |

The edges' run had a quarter of the reads, and in its worst region the generator's machine lost 3.4 cores.

- **The long tail no longer holds the rest.** At 100,000 the starved reader ran seconds behind, and the others released on time. Its own direct clients failed. Edges left it.
- **A region hangs on its voter.** Two starved voters passed the log on late, all twelve nodes of their regions fell back to plain grants, and then writes waited for them.
- **275,000 do not fit through one machine's network,** which ends at 180 to 220 MB a second here. The log took about 190 bytes a write, and the leader and each voter sent five copies: 260 MB a second.

**TCP gained nothing.** Without horizons, at d767510c, datagrams carried 97% of 100,000 and 144,000 of 275,000. A heavy log over TCP, with buffers of 32 MB, carried 97% and 137,000. Read p99 was over a second in both.

## With a compressed log, and two copies from each relay
**The question.** Do fewer bytes and copies bring 275,000 writes through one machine's network, and does a region now get round a starved voter?

No: at 60c5457a it was **worse than before any of this work.** These hosts had older processors, and at 100,000 the readers were 80 to 94% busy.

| writes offered a second | 25,000 | 100,000 | 275,000 | 100,000, by way of edges |
|---|---|---|---|---|
| carried | all | **82%** | 37% | **56%** |
| received by half; 90%; the last (typical) | 49; 84; 91 | 60; **853**; 7,242 | 926; ∞; ∞ | **679**; 1,118; 2,501 |
| changes of leader | 0 | 1 | 0 | 1 |

The leader's counters of bytes by peer showed why. Readers had been taught to shun a feed under which the log was late. When it was late everywhere they all went to the leader, which fed 17 nodes at once, each with 7 MB a second of a log of 12.
That made it later still, and whole regions stayed 10 to 50 s behind. No simulated test had a leader whose links shared one narrow way out.

## Without shunning, in turn with db068d78
**The question.** Hosts differ too much between clusters to compare their runs. On the same ones, is the new build better than the old?

## Readers of eight cores, and the full size
**The question.** Readers of four cores were themselves near their limit, and the target's have 32. With eight, what gives way at 275,000, beside a24aee12? And with 100 million keys and 5 million reads a second?
