# Where the time goes at full load, on the way to 0.12

The method is that of [the earlier tables](where-the-time-goes.md#method): 30 servers and five generators of eight cores, with the round trips of `kestrel`, and a time server.
One machine cannot run 30 nodes at these rates, which take about 80 cores.

## Before any work on speed: 24b9a6be
**The questions.** What do 30 servers carry today, with whole nodes and with three shares? Which stage of which node gives way first? And what does an offer of three times that do to reads, leases and the leader?

Each column is one run of 20 s. Whole nodes had 4 million keys, default settings, 500,000 reads a second, and writes under `ONCE`. With shares there were 30 million keys, `--memory 1GiB` in a control group of 1,250 MiB, and 250,000 reads a second.
Clients were `in-order`, except `tagged` at 825,000. Hosts took 0.1 to 0.5 cores from the median server, and up to 3.3 from the worst. Most generators were over 1 ms late, and at 825,000 by 100 ms or more. No answer was wrong.
Times are in ms, for the typical request or slot and for the slowest 1%. Requests are those of the worst region.

| writes offered a second | limit | 100,000 | 275,000 | 825,000 | shares, by edges: 100,000 | 200,000 |
|---|---|---|---|---|---|---|
| carried | all | all | **212,000** | 259,000 | all | **94,000** |
| a read | 2 | 2.3; 197 | 310; ∞ | 3,138; ∞ | 12; 299 | 958; ∞ |
| `PING` there | 2 | 2.2; 9.2 | 3.2; 65 | 2,937; 4,069 | 5.6; 90 | 3.7; 15 |
| a write | 267 | 285; 422 | ∞ | ∞ | 285; 393 | ∞ |
| received by half of the nodes | 40 | 60; 81 | **541**; 720 | 485; 771 | 57; 80 | 90; 455 |
| by 90% | 75 | 94; 154 | 1,604; 1,835 | 1,489; 1,794 | 87; 117 | 172; 658 |
| by the last | 75 | 103; 245 | 3,221; 3,547 | 2,154; 2,645 | 95; 124 | 1,007; 1,347 |
| released by half | 185 | 225; 237 | 705; 892 | 686; 914 | 232; 240 | 465; 764 |
| by 90% | 205 | 229; 242 | 1,611; 1,839 | 1,579; 1,840 | 238; 264 | 585; 854 |
| by the last | 205 | 250; 416 | 3,330; 3,595 | 2,213; 2,650 | 257; 317 | 1,091; 1,435 |
| leases that lapsed | none | 0 | 13 | 11 | 1 | 2 |
| slots a second | | 13,300 | 4,300 | 3,800 | 7,800 | 1,200 |
| the leader: cores computing; in the kernel; idle | | 2.3; 2.4; 2.6 | 2.8; 2.5; 2.3 | 2.8; 2.3; 2.1 | 2.7; 2.3; 2.4 | 2.8; 2.1; 2.5 |
| its loop; sending thread; applier; tunnel, each of one core | | 0.46; 0.39; 0.37; **0.82** | 0.51; 0.64; 0.57; **0.88** | | 0.44; 0.39; 0.35; 0.79 | 0.35; 0.37; 0.58; 0.70 |
| it sends, MB a second | 45; 125 | 91 | **219** | 186 | 72 | 110 |
| the median reader: cores computing; in the kernel; idle | | 1.3; 1.3; 5.1 | 1.9; 1.7; 3.9 | 1.9; 1.6; 3.7 | 2.1; 1.8; 3.2 | 2.0; 1.7; 3.5 |
| it writes to disk, MB a second; its time spent saving the log | | 56; 10% | 143; 14% | 158; 13% | 102; 12% | 116; 13% |
| reads that waited behind another on their connections | none | 0.9%, 76 | 22%, 354 | | 43%, 7 | 49%, 189 |
| the last, and why | | a slow voter, for half of the slots | that voter, whose applier was 84% busy | two readers of one region | that voter | that voter, 87% busy |

**The machines mostly waited, and first for the leader's way out.** At 275,000, half of the nodes got a slot half a second after it was ordered. The leader sent seven copies of 135 bytes a write, since readers turned to it just when it was the one that was late.
Then one voter with a slow core stopped taking the log, and its whole region lapsed with it. By way of edges an overload collapsed: writes queued for 3 to 5 s and timed out, where they should have been refused.

## With first versions of pacing, a budget of slots and a shorter `SET`
**The questions.** Each was built on the simulator and on five small nodes. On 30 uneven machines, does the pace settle or swing, does it take their noise for an overload, and what gives way next?

The build had the first version of each, and the hosts were more crowded: one reader and one generator lost 4 to 5 of their eight cores. The loads are those above, with one run each. No answer was wrong.

| writes offered a second | 100,000 | 275,000 | 825,000 | shares, by edges: 100,000 | 275,000 |
|---|---|---|---|---|---|
| carried | 97,000 | 241,000 | 267,000 | all | **60,000** in time, of 160,000 |
| leases that lapsed | 1 | 2 | 2 | 0 | 2 |
| slots a second | 4,300 | 4,500 | 5,000 | 3,700 | 3,900 |
| received by half; by 90%, typically | 52; 84 | not sampled | 105; 378 | 52; 89 | 56; 340 |
| the leader's loop; sending thread; applier; tunnel | 0.32; 0.32; 0.19; 0.78 | 0.54; 0.47; 0.43; 0.89 | 0.46; 0.46; 0.44; 0.87 | | 0.38; 0.35; 0.53; 0.80 |

The pace held steady under 825,000, and a restart with shares no longer lagged. But the runs showed three faults that the simulator had not:
- At 100,000, one origin after another fell to an allowance of 3,000 a second, with no debt anywhere near it. Write p99 was 1.3 and 1.8 s in two regions.
- Edges sent writes to only 16 of the 30 nodes, and each of the 30 was allowed an equal share. So the cluster took 160,000 of the 300,000 that it allowed.
- The rest still queued at the edges, and timed out.

## With the mended pace, held keys, and edges that refuse
**The questions.** Are those three faults gone? What is the peak now, directly and by way of edges, and how much of it is kept under three times the load, and when the leader pauses there?

The three faults were gone. Hosts took 0.2 to 0.6 cores from the median reader, and 1.8 to 2.5 from two of the voters. Each column is one run, and no answer was wrong.

| writes offered a second | 100,000 | 275,000 | 825,000 | shares, by edges: 150,000 | 275,000 | 825,000 |
|---|---|---|---|---|---|---|
| carried | all | 254,000 | **330,000** | 145,000 | 167,000 | 185,000 |
| read p99 over `PING`'s: best; worst region | 0; 2.9 | 40; ∞ | 0; 175 | 97; 2,403 | 484; 4,337 | 129; ∞ |
| leases that lapsed; changes of leader | 1; 0 | 6; 0 | 3; 0 | 4; 0 | 9; 1 | 1; 0 |
| received by half; by 90%, typically | 48; 84 | 51; 296 | 54; 88 | 56; 113 | 64; 1,148 | 60; 117 |

When the leader paused under 825,000, writes stalled for 775 to 806 ms in three regions, and for 1,256 in one whose voter was behind.

**The leader's way out no longer gave way, and no write timed out at an edge. What failed now was reads near a slow node.** A node that carries half as much as the median is left behind, as intended. But its readers were late with it until they had passed it by.
It sent reads through the log, where they waited with the paced writes for 2 s. And edges stayed with it, so that every read behind those waited too.

## With all of it: ddcc2f9f
**The questions.** Do reads still fail near a slow node, now that they do not wait with the writes? With 100 million keys in three shares, and memory for a quarter of them, what is the highest load that holds for 15 minutes by way of edges, and what do faults cost there?

This page does not yet answer the second. Below is the first table again, for whole nodes. These hosts were calmer than its own, with 0.2 cores taken from the median server, but one reader lost 3.3 to 4. So the two tables are not a controlled pair. No answer was wrong.

| writes offered a second | limit | 100,000 | 275,000 | 825,000 |
|---|---|---|---|---|
| carried | all | all | 264,000 | 335,000 |
| a read | 2 | 2.1; 32 | 2.7; ∞ | 16; 1,062 |
| `PING` there | 2 | 2.1; 31 | 2.7; 43 | 3.4; 158 |
| reads that failed | none | none | 22,000 | 16,000 |
| a write | 267 | 301; 324 | 262; ∞ | ∞ |
| received by half of the nodes | 40 | 47; 66 | 92; 215 | 94; 200 |
| by 90% | 75 | 81; 88 | 207; 330 | 431; 647 |
| by the last | 75 | 86; 98 | 412; 594 | 4,673; 4,723 |
| released by half | 185 | 218; 224 | 292; 387 | 263; 278 |
| by 90% | 205 | 222; 227 | 311; 394 | 448; 650 |
| by the last | 205 | 227; 281 | 474; 691 | 4,718; 4,805 |
| leases that lapsed | none | 0 | 2 | 10 |
| slots a second | | 5,000 | 4,600 | 6,700 |
| the leader: cores computing; in the kernel; idle | | 1.5; 2.0; 4.3 | 2.5; 2.5; 2.7 | 2.7; 2.4; 2.7 |
| its loop; sending thread; applier; tunnel, each of one core | | 0.33; 0.24; 0.13; **0.87** | 0.42; 0.41; 0.49; **0.90** | 0.44; 0.59; 0.58; **0.91** |
| it sends, MB a second | 45; 125 | 76 | 208 | 221 |
| the median reader: cores computing; in the kernel; idle | | 1.0; 1.2; 5.5 | 1.9; 1.7; 4.1 | 2.0; 1.8; 3.6 |
| it writes to disk, MB a second; its time spent saving the log | | 47; 8% | 149; 13% | 162; 12% |
| reads that waited behind another on their connections | none | 0.2%, 4 | 4%, 188 | |
| the last, and why | | no one node | the reader whose host took its cores | that reader |

At 100,000 every phase is within 1.2 times its limit for 90% of the nodes, and reads are within 0.7 ms of `PING`.

## Five nodes beside 0.11
One idle machine of 32 AMD EPYC cores ran 09ef4bda and 4eb9a282 in turn, under the new build's generator. Data was in memory-backed folders. No answer was wrong, no lease lapsed, and no leader changed.

    BINARY=NODES DURATION=15 NETWORK_CORES=2 TMPDIR=/dev/shm internal/lab/cases/writes.sh ./perch --keys 2000000 --writes RATE

A star marks a void run. In the first of 0.11's runs, the host withheld a quarter of the processor time.

| offered | | 0.11 | new |
|---|---|---|---|
| 275,000 | thousands carried | 191*, all, all | all |
| | read p99 | 164*, 30, 43 | 3.4, 2.2, 3.5 |
| | `PING`'s p99 | 46*, 11, 15 | 1.9, 1.4, 2.5 |
| | write p99 | ∞*, 395, 365 | 297, 298, 299 |
| | a follower's memory, MiB | 2,692*, 3,182, 3,188 | 2,166, 2,197, 2,251 |
| 1.2 million, all void | thousands carried | 195, 223, 231 | 332, 318, 311 |
| | read p99 | 254, 265, 183 | **169, 167, 228** |
| | `PING`'s p99 | 129, 18, 119 | 6.7, 5.5, 8.0 |

## What stands in the way
- **In an overload, reads still wait 170 to 230 ms on real processes,** where the simulator has 2. The typical read takes under 1 ms, and `PING` is quick, so the slowest probably wait for a queue after the log. That was not traced.
- **One slow node costs its region's reads.** The pace leaves behind a node that carries under two thirds of the median. Until it is passed by, the nodes that it feeds are late, and with shares their reads wait for it. Nodes that held their leases waited 100 to 450 ms for 2% of all reads, which was not traced either.
- **The leader's way out is near its limit on these machines.** It sends six copies of 125 bytes a write, and 18,000 packets a second at any rate, through a tunnel of one thread that is 90% busy. At 275,000, half of the nodes get a slot 50 ms late.
- **The applier takes 2.2 µs a write, and 2.9 with the window,** against the aim of 1.5. It is [still one goroutine](../short-path.md), and on a starved host it decides which nodes are slow.

## Testers
Each new mechanism had a tester before it merged, but for the short path for `SET`, which had one afterwards. They found no wrong answer in them, and eleven cases in which work was refused or slowed that the build before them carries. Ten are mended, and [one is open](../bugs/new-load-is-held-after-a-brief-delay.md).
No tester has tried the separate line for reads that take a slot, the last mends of the pace, the wider standby link, or an edge's quicker notice of a lapse.

A rolling upgrade from 0.11 under faults, to 4eb9a282 and then to shares, recorded 993,766 commands. No write was lost and no read was stale. One check of 5,740 put-backs failed: the job followed a `PEXPIRE` of its emptied key, as level 5 intends and the judge does not know. 47 of 184,881 requests at edges took over 3 s.

A second reader found these tests weaker:
- `TestAnOverloadIsRefusedPromptly`, which is new, judges from 11 s into the overload. It first did so from 7 s, and failed one run in four.
- The simulator's new tests of the pace do not time writes that were sent before the measured period.
- Two tests of slow disks lost their mutants with the old brakes. Four mutants now name unit tests, where they named whole nodes.

Three more bugs that lose data with wrong clocks, and then two more, were found by testers of the fixes to held time. Each has [its page](../bugs/README.md).
Unrepeated leads: three popped jobs were lost across a `perch recover`, and calm reads by an edge took 1.26 to 1.35 ms at p99, where 0.11's took 1.04 to 1.22.
