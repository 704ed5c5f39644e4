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

## Without shunning, in turn with a24aee12
**The question.** Hosts differ too much between clusters to compare their runs. On the same ones, is the new build better than the old?

It was better, and still far from the limits. The new build is 9f39a494. One reader again lost over half of its four cores, and the median one was 74% busy at 100,000.

| | 25,000: a24aee12 | new | 100,000: a24aee12 | new |
|---|---|---|---|---|
| writes carried | all | 99.7% | 94% | 97% |
| reads that failed | 555,000 | 49,000 | 2,319,000 | 11,000 |
| read p99, in the median region | 52 | 27 | ∞ | 695 |
| write p99 there | 438 | 337 | ∞ | 890 |
| released by 90% | 273; 338 | 224; 235 | 436; 764 | 286; 530 |

By way of edges, the new build carried all of 100,000. But one generator's machine was starved, so that its edge failed two thirds of its reads.
At 275,000 it carried only **56,000**, with generators up to 12 s late, and whole regions behind. a24aee12 has no figures there: our script gave its edge a flag that it lacks.

## Readers of eight cores, and the full size
**The question.** Readers of four cores were themselves near their limit, and the target's have 32. With eight, what gives way at 275,000, beside a24aee12? And with 100 million keys and 5 million reads a second?

The new build is e3eac438. Each column is one run, on the same hosts. Requests are those of the worst region, and of the median one in brackets. No answer was wrong.

| writes offered a second | limit | 100,000: a24aee12 | new | 275,000: a24aee12 | new |
|---|---|---|---|---|---|
| carried | all | all | all | 65% | 78% |
| reads that failed | none | 496,000 | **none** | 1,765,000 | 905,000 |
| a typical read | 2 | 5.5 | 6.0 | 1,142 | 1,128 |
| read p99 | `PING`'s | ∞ (262) | **189 (57)** | ∞ | ∞ (4,293) |
| `PING`'s p99 | 2 | 40 (23) | 58 (31) | 424 (78) | 143 (73) |
| a typical write | 267 | 343 | 297 | 2,128 | 2,066 |
| write p99 | 267 | 812 (691) | **397 (334)** | ∞ | ∞ |
| received by half | 40 | 50; 74 | 46; 57 | 223; 632 | **812**; 1,105 |
| by 90% | 75 | 81; 270 | 83; 97 | 1,486; 2,210 | 1,224; 1,527 |
| by the last | 75 | 104; 727 | 94; 133 | 2,482; ∞ | 2,136; ∞ |
| released by half | 185 | 268; 613 | 216; 223 | 841; 1,126 | 976; 1,405 |
| by 90% | 205 | 273; 649 | 220; 228 | 1,505; 2,219 | 1,287; 1,539 |
| by the last | 205 | 326; 728 | 227; 307 | 2,482; ∞ | 2,185; ∞ |
| the leader: cores computing; in the kernel; in its tunnel | | 1.6; 0.8; 0.9 | 1.5; 0.7; 0.8 | 1.9; 1.0; 0.9 | 2.6; 1.0; 0.7 |
| it sends, MB a second | 45; 125 | 272 | 81 | 403 | 180 |
| its time spent saving the log; its idle time | | 72%; 39% | 26%; 46% | 50%; 32% | 34%; 30% |
| the median reader: cores computing; in the kernel; in its tunnel | | 1.0; 0.6; 0.4 | 1.3; 0.6; 0.5 | 1.3; 0.6; 0.4 | 1.6; 0.6; 0.4 |
| its time spent saving the log; its idle time | | 43%; 62% | 11%; 57% | 24%; 57% | 13%; 49% |
| reads that waited behind another on their connections | none | 5.8%, 554 | 0.5%, 97 | 44%, 536 | 37%, 359 |

The limit of the leader's bytes is five copies of about 90 bytes a write.

**At 100,000, writes are within 1.5 times their limit.** In four regions, read p99 is within 3.1 ms of `PING`'s. In the fifth one lease lapsed, and reads are 158 ms over. The last nodes were those whose hosts took 1.8 to 3.2 of their cores.

**At 275,000 the leader is late for everyone,** with its machine a third idle and no packet dropped. So the limit of 180 to 220 MB a second, above, was that of those hosts and not the cause here. Two things feed on each other:
- The one thread that sends datagrams was 81% busy, and spent two thirds of that compressing. A node remembers only 20 ms of compressed batches, so links that are further apart than that each compress the log again.
- Once a voter is late, its region's first reader asks the leader too. The leader sent seven to nine copies, and for a moment eleven.

Neither is mended. The next steps are to keep a batch's compressed form for as long as the batch, and to bound the copies at the sender.

### 100 million keys, and 5 million reads a second
The same hosts and build, with all keys in memory, and `tagged` clients. That is the proof load's keys and reads, but spread over five regions, and for 40 s. It is a hundredth of the target's keys, and a fifth of its reads.
Loading took 231 s. The generators were 4 ms or more late, so every row is void as a measure of reads. No answer was wrong.

| writes offered a second | limit | 25,000 | 100,000 | 275,000 |
|---|---|---|---|---|
| carried | all | all | all but 1,560 | **79%** |
| reads that failed | none | none | 1 | 4,817 |
| a read, in the worst region | 2 | 8.7; 62 | 9.6; 189 | 397; 1,207 |
| `PING` there | 2 | 8.6; 61 | 9.6; 83 | 322; 1,006 |
| a write, in the worst | 267 | 310; 451 | 301; **1,470** | 1,996; ∞ |
| received by half | 40 | 46; 70 | 59; 105 | 95; 394 |
| by 90% | 75 | 83; 105 | 86; 131 | 817; 1,673 |
| by the last | 75 | 108; 319 | 98; 163 | 2,473; 3,079 |
| released by half | 185 | 226; 248 | 232; 251 | 1,128; 2,048 |
| by 90% | 205 | 230; 254 | 239; 262 | 1,181; 2,107 |
| by the last | 205 | 251; 457 | 254; 325 | 2,597; 3,152 |
| the median reader: cores computing; in the kernel; in its tunnel | | 0.9; 0.4; 0.6 | 2.0; 1.0; 0.6 | 2.2; 0.8; 0.5 |
| its time spent saving the log; its idle time | | 8%; 60% | 12%; 42% | 12%; 43% |
| reads that waited for a write, and for how long | none | 0.04%, 239 | 0.7%, 529 | 0.8%, 658 |
| fallbacks to plain grants | | 1 | 13 | 11 |
| the last to receive a slot | | for half of them, a reader whose host took 3.5 cores | no one node | always one reader, whose host took 1.7 |

At 100,000, writes stalled for 1.4 s in every region, outside the 12 s whose phases were timed. The 13 fallbacks are the likely cause: `tagged` clients make a late holder go plain, and then all writes wait for it. That was not traced.
At 275,000 the lead had moved to `apn` before the measuring began, so the phases' limits do not apply to that column.

## A batch keeps its compressed form
**The question.** With the sending thread relieved, do 30 machines carry 275,000 writes a second, and if not, what gives way next? One machine cannot say: 30 nodes at that rate need about 70 cores.

That thread fell to 45% busy, of which compressing was a quarter. But these hosts were the most crowded yet: seven of the 30 servers lost 3 to 5.4 of their eight cores. One run each of 4fa916c3 carried 93% of 100,000 and 65% of 275,000.
Each node's lease, sampled twice a second, showed three things:
- **Writes waited for starved nodes that held plain grants.** At 100,000, half of the nodes had a slot after 77 ms, and released it after 455. A node that had once fallen back asked for plain grants whenever it caught up.
- **A late node held all its reads** for over a second, beside five neighbours that were on time.
- **Two slow voters kept each other's regions waiting.** A reader passed its voter by only if all the others kept up.

## A late node leaves its reads to its neighbours
**The question.** [Those three are mended](../late-nodes.md) in the simulator, whose noise is of our own making. Do the mends hold on real hosts, or do they start another stampede?

They started none. These hosts were calmer, with the worst losing 2 cores, so the gain on starved ones was not measured. Columns are single runs on the same hosts, of f1abfd6c and of the first three rules. Figures are of the worst region, and no answer was wrong.

| writes offered a second | 100,000: before | after, twice | by edges: before | after | 180,000: after | 275,000: before | after | after, `tagged` |
|---|---|---|---|---|---|---|---|---|
| carried | all | all | all | all | all | 64% | 77% | 80% |
| read p99 | 38 | 18; 23 | 1,142 | 9.2 | 256 | ∞ | ∞ | 733 |
| `PING`'s there | 38 | 18; 21 | 455 | 8.8 | 26 | | | 63 |
| write p99 | 380 | 434; 364 | 384 | 359 | 1,003 | ∞ | ∞ | ∞ |
| the leader sends, MB a second | 82 | 81; 83 | 76 | 78 | 160 | 133 | 211 | 195 |

The 1,142 was a starved generator's machine. In the run with 434, the leader's host took 0.7 of its cores, against 0.1.

**What gives way now is the applier.** It took 3.3 to 4.5 µs a write on these processors, and was 60 to 85% busy in profiles. A node with a slow or crowded core falls behind from about 180,000, and stops taking the log.
The network is not the limit: a plain sender on the leader's machine got 450 MB a second to five regions. The sending thread was half busy. The loop was 65% busy at 180,000, with 13,000 slots a second, and a third once slots were larger.

## A quicker applier, and voters with shares
**The questions.** How much does the applier's first step raise what 30 machines carry? Does it help if a node goes on taking and passing on the log while its applier is briefly behind? And what do three shares, with no whole node, gain or cost there?

Only the first has an answer, and a weak one. The second build had failed to compile, which went unseen until it was to run. The hosts grew more crowded from run to run, until the median reader lost 2 cores and one generator ran 12 s late.
At 8e725e34, with whole nodes, 200,000 writes a second were 92% carried, with a typical write at 252 to 387 ms. The applier was 43 to 54% busy at about 200,000.
With three shares and no whole node, 30 machines formed a cluster, loaded 10 million keys, and carried all of 100,000 writes by way of edges, with no wrong answer. In the two regions whose generators kept up, read p99 was 11 and 20 ms over `PING`'s. They carried 85% of 200,000.

## Minutes, with no whole node
**The question.** No run with voters' shares has had separate machines, more data than memory, or more than a minute. Do 100 million keys in three shares take 100,000 writes a second by way of edges for minutes, and through a frozen leader, a frozen reader and an emptied keeper?

The build is 395ba24c, with the mend below. Each node had `--memory 2GiB`, and the page cache was not bounded. The hosts were crowded: the median node lost 1 to 1.8 cores, and the worst 5. Clients were `in-order`, by way of edges, with 150,000 reads a second. Each column is one run, and no answer was wrong.

| writes offered a second | 25,000, for 60 s | with the three faults, 150 s | 100,000, for 30 s | 100,000, for 300 s |
|---|---|---|---|---|
| requests that failed | none | **none** | none | **70% of writes, 18% of reads** |
| read p99: best; worst region | 33; 758 | 26; 287 | 149; 3,009 | ∞ |
| `PING`'s p99 there | 36; 82 | 14; 75 | 46; 123 | |
| write p99, worst region | 481 | 637 | 2,294 | ∞ |
| longest write stall | 404 | 1,154 | 1,407 | ∞ |
| changes of leader | 0 | 2 | 0 | 19 |

The emptied keeper had its 4.5 GiB after 101 s, and its lease 21 s later.

**Loading took 23 minutes, and nearly stopped.** At 89 million keys it fell to a trickle on idle machines, since two stores said that they were behind. Keys that come nearly in order make each file overlap the one before. Pebble counted 28 sublevels, and rightly compacted nothing, as only a few files overlapped at any key. The store now counts those.

**At 100,000 it collapsed within a minute.** Two voters' collectors went from 1 or 2 runs a second to 17 to 25, with 900 MB of heap at a limit of 1,000. They took 3.4 to 4.4 cores, and leaders were replaced in turn.
The limit leaves 32 MiB for garbage, whatever the heap's size. No heap profile was taken there. One from a node of 1 GiB, at 40,000 writes a second on one machine, had 312 MB live under a limit of 444: tokens 123, the window 61, the log's entries 25, and probably their compressed forms 22.
The parts' bounds add up to more than the heap, and the compressed forms are in none of them. A backlog on top of that would reach the limit. The next section mends it.

**In-order reads wait for facts.** Some 60% of reads waited behind another on their connection, for 12 to 14 ms on average. An `MGET` over three shares needs two other nodes, which were 2 ms or more away and often starved. [Most were waiting for facts of their own](shares-growth.md#in-order-reads).

## With room for the collector
**The questions.** Does the run above hold once the collector has room? What is the highest rate of writes that 30 machines then carry for minutes, with their page caches bounded too, and what gives way next?
Six nodes on one machine could not say: at a rate that fills the heap, they also fill its cores.

**The rule.** A node's limit on its heap now leaves an eighth of what is live, and twice what must be scanned, as an edge's did. What that takes beyond the heap's share, the store's table gives up, to half of its room.
Smaller bounds for the heap's parts were the other option. They would have cut the rate of tokens that a node allows, and the window's size decides results. The room was later [bounded for small nodes](testing-reused-memory.md).

**The first version killed three voters of five.** Each node had `--memory 1792MiB` in a control group of 2,100 MiB. The edge's rule read `/gc/scan/total:bytes`, which I took for the last collection's work. It grows with every allocation.
So the limit rose twice as fast as the garbage, and no collection came: a voter with 540 MB live had a limit of 1,700 when the kernel ended it. The figure is now taken once after each collection. The edge had the same fault, which only Go's doubling had bounded.

After that the limit stayed at 776 MiB, and collections came 0.5 to 2 times a second. No sample of three nodes passed 1,750 MiB. Loading 100 million keys took 7 minutes.
These runs had no tokens of the clients' own, which a node of this size allows only 50,000 times a second, so they do not repeat the collapse's load exactly. The edges' sessions made each write run once.

| `in-order` by edges, with 150,000 reads a second | 100,000 writes, just loaded | with the mend below, just restarted | 100,000, warm | 50,000, warm |
|---|---|---|---|---|
| seconds | 100 | 100 | 70 | 40 |
| failed reads; writes | 127,725; 184,474 | 0; 19,665 | none | none |
| read p99: best; worst region | 2,388; ∞ | 418; 2,226 | 37; 81 | 15; 38 |
| `PING`'s p99 there | 21; 17 | 30; 13 | 10; 100 | 9; 19 |
| write p99, worst region | ∞ | 4,997 | 397 | 361 |

**A tenth of each node's processor time went to comparing inputs with its disk.** That asked Pebble, whose small cache had lost the filters, so each comparison read a whole filter. It also held up each save for up to 50 ms.
It now goes by the catalog, as any read of one key does: 1.5 to 2.6 s in a profile of 6 s became 0.15 to 0.22.

| a reader at 100,000 writes a second | cores |
|---|---|
| compaction | 0.5 to 0.8 |
| the applier | 0.55 |
| the loop | 0.37 |
| loading cold keys; evicting | 0.17; 0.14 |
| collecting garbage | 0.06 |
| all of Perch; the machine's tunnel | 3.2; 0.7 |

What is left: for 45 s after a restart of all nodes, their tables are cold, and they cannot keep up with 100,000 writes. The log has 7,000 to 8,700 slots a second, with 6 to 14 writes in each, so much of the cost is for each slot.
Three in five `in-order` reads wait about 5 ms behind an `MGET` that needs other shares' keepers, which are 2 ms away here.
