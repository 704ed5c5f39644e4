# The check from outside

`perch verify` and the simulator were written by those who wrote the server, and may share its misunderstandings. So
[`blackbox/`](../../blackbox) was written from the README, `docs/` and `--help` alone, without reading the source. It is a Go module of
its own, with its own Redis client, proxies, model of the commands and judge.

The release passed this check and still gave wrong answers. [The second check](outside-check-2.md) says why, and what was added.

**Where it stood at the release.** [The release check](#the-release-check), at 9b878b3, passed on all six geographies with every fault and every real-time limit, and on separate machines with power loss and stepped clocks.
Of the [eleven findings](#what-it-found), all are mended but F, which is now a documented exception to promise 5. The sections from "Runs" on are in order of time, and each says what stood at its own commit.

```sh
go build ./cmd/perch && cd blackbox && go test .                    # each check fails on a doctored history
go run . -perch ../perch -geography pairs -mix reads -seed 54       # every fault once: about 10 minutes
go run . -perch ../perch -geography thin -mix bulky -rate 150 -seed 55
go run . -perch ../perch -geography seven -mix flushes -rate 150 -seed 57
go run . -perch ../perch -geography twenty -mix chases -rate 25     # 12 minutes, on 12 cores
go run . -cluster /path/cluster.toml -duration 4m                   # a running cluster, which someone else breaks
```

Safety always decides the exit status. The real-time limits are always printed, and decide it only with `-real-time`. A run leaves its
record in `history.gz`, which `-history` judges again, and a copy of each harmed disk. Allow 500 MB of memory for each minute.

**On separate machines**, run `-cluster` from one that stays up. It uses only the client addresses and its own monotonic clock, and prints when each node was silent.
Bring every node of the file back before the end, and let the stream keep the whole run. The user (`PERCH_USER`, `PERCH_PASSWORD`) must write `""`.
It does not know when the faults were, so promise 4's refusal and the real-time limits wait for `-history FILE -timeline FAULTS` (the format is in `attach.go`). Stale reads are caught either way.
Step clocks only on a cluster without `max_clock_offset`, and give a `-skew` of the step's size if most of them step.

## What it does

| geography | voters, readers | distances | wall clocks |
|---|---|---|---|
| `three` | 3, 2 | 7 to 260 ms; one region is nearer by way of another | ±24 ms, under a bound of 50 ms |
| `thin` | 3, 1 | 70 to 205 ms, 20 ms of jitter, 50 Mbit/s a connection | no bound; ±100 ms |
| `five` | 5, 1 | a ring with short sides and long chords, 24 to 225 ms | ±25 ms, under a bound of 50 ms |
| `pairs` | 5, 2 | 125 to 255 ms; two regions have two voters each, and one has only readers | ±25 ms, under a bound of 50 ms |
| `seven` | 7, 1 | a majority in one metropolis, and three outposts | no bound; two are 3 s out |
| `twenty` | 5, 15 | 95 to 270 ms; five regions of four nodes, one with two voters and one with none. Each replacement crosses the line at which reports are gathered. | ±25 ms, under a bound of 50 ms |

The two directions of a link differ, and clocks run 1% fast or slow. Each node has up to 14 clients: tagged commands in an open loop,
which queue up during a pause; plain reads; compare-and-set, read back elsewhere; untagged pipelines with transactions; `ONCE` raced at two nodes,
retried at others and repeated after 110 s; short and long `WATCH`es; keys with lifetimes; `SCAN`; and a consumer of the log that changes node at every call.
Keys that are written all the time would hide a hole in a disk, so clients also keep rereading keys that were written once, and old parts of the log.

| mix | |
|---|---|
| `reads` | One command in 12 of the open loop writes. Keys are hot, cold or read in one region. |
| `bulky` | One in 4, with values of up to 1 MB whose every byte is compared. Wide `MSET`s, `RENAME` across ranges, eight more commands, and RESP3. |
| `flushes` | One in 3, with those commands, and a `FLUSHALL` every few seconds. |
| `chases` | One in 2. Most reads follow a write from node to node while it is in flight, and then ask every node. The other clients are eight times rarer. |

| faults | |
|---|---|
| processes | Pauses of the leader, a member, a region or a majority; stutter; SIGKILL of a minority, a region or all; SIGTERM; a restart with the clock an hour out, also of a minority while as many others are down; overload. |
| network | Cuts both ways and each way; waking up cut off; random one-way links; a link from the leader that only trickles (`drip-leader`). |
| a region | 20 s of short freezes of one node; the same, and then its neighbours are killed, frozen or cut off; changing one-way cuts in and around a region, with restarts. |
| a stopped node's disk | Empty or old; any file cut, zeroed to its end, flipped, lost or old; old files laid over new; a subfolder lost or old. The old copy may hold entries that were never chosen. These hit a minority with its readers; or one voter of the bare majority that has the latest writes, while the others are cut off, also in a restart of all. |
| a running node's disk | Flipped bits, while others need snapshots; failing writes; kills and broken connections during a snapshot; a source that only trickles. |
| the operator | `recover`; replacing a voter, also one that is cut off and then joined by an old disk; `promote`; leader moves; pins and budgets; backups; imports. |
| a storm | Many at once. |

**The judge does not search.** It replays `perch:log` on a model, which gives each write its due reply and each key its versions. Each read then lies between
the write that it saw and the next, and each pipeline adds its order. The history is linearizable if all of that can be laid out within the calls' real times.
That takes linear time and covers all keys together, which a search key by key does not. Where a value repeats, the read gets the benefit of the doubt.

**It can fail.** `go test` doctors a right history in 57 ways, at least one for each of the 35 checks. It also failed on real processes whenever an assumption was broken:

| | found |
|---|---|
| Clocks 60% off (`-drift-ppm 600000 -seed 3 -faults cut-member,cut-minority,wake-cut-off,mute,deafen`) | 114 stale values |
| `perch recover` with an old disk, so that it votes without catching up | 592 lost writes, 352 acknowledgements and 2,298 reads that should have waited |
| Under `-cluster`, all disks put back 5 s in a crash of all, as if `fsync` did nothing | 3,599 lost writes |

## The promises

"Record" means judged in every run. "By hand" means tried once, mostly without load. All held in the release check, or when they were tried by hand.

| promise | where | how |
|---|---|---|
| 1. An acknowledged write survives a minority's crash, a region's, a minority's bad disks, and a crash of all | README, guarantees | Record: it is in the log, and each node is asked for old keys throughout and for every key at the end |
| 2. One order, with consecutive positions and equal hashes, at voters and readers | README, commands | Record: all logs and all that consumers saw are equal, hold only what was sent, and respect real time |
| 3. Reads are linearizable: local, held, forwarded, of several keys, or in `MULTI` | README, commands | Record; they also reflect whatever the stream has shown, acknowledged or not |
| 4. A cut-off node refuses; a woken one is not stale, even for queued requests | README, guarantees | Record: no read is answered from 2.1 s into a cut; and 3 |
| 5. Writes resume within 1 s of the leader pausing, or any node or region | README, operations | Record, at each other node |
| A node with an empty, old or damaged disk catches up before it votes or answers; the cluster waits and says why | guarantees | Record: with those who missed the writes it would be a majority, and nothing is acknowledged or read; `/readyz` gives a reason |
| Damage is repaired under the same `serve` line, and does not spread; a scrub follows each start; a snapshot survives breaks and crashes | guarantees | Record: 1 to 3, and every node is ready again |
| A node whose writes fail exits with status 1, and loses nothing | guarantees | Record, with a limit on file size |
| All of this from 20 nodes on, where a speaker passes on its readers' receipts | protocol | Record, in `twenty` |
| A node that keeps freezing sits out and says so, still serves, and is back within 75 s, or at once if a neighbour fails; one that is alone never does | operations | Record, with `/readyz`. "At once" is taken as 2.1 s. |
| A node that hears no majority for half a second names no leader | commands | Record, with `INFO`, within 1 s |
| A snapshot's source that sends too little is given up | guarantees | Record: the node gets ready while that link still trickles |
| A voter goes round a link from the leader that trickles, in about 4 s or up to 14 | guarantees | Record: it takes a write and is ready within 20 s, while that link is still bad |
| `member remove` keeps trying while there is no leader | operations | Record: one order must outlast 3 s without any |
| Reads are answered in the client's region | README | Record: each node's median, without faults |
| Replies are Redis's, in RESP2 and RESP3; `MSET`, `SMOVE`, `RENAME`, `IFEQ`, `FLUSHALL` and transactions are atomic | commands | Record: each reply equals the model's |
| `ONCE` acts once at any nodes, repeats the first reply whatever follows, makes one entry, and lasts 2 minutes | commands | Record, up to 110 s; by hand, after a restore |
| `TRYAGAIN`, `LOADING` and a null `EXEC` have no effect; no other errors occur | commands | Record |
| `UNKNOWN` comes within 4 s, of which the node takes 3.2, and the connection stays open | commands | Record |
| Untagged commands take effect in order; each tag is answered once | commands | Record |
| `WATCH` notices every change, also a key made and deleted, and lasts 2 minutes | commands | Record, up to 110 s |
| A key ends everywhere at once, within 1 s when healthy | commands | Record |
| A node whose clock is far out goes by the voters' median, and says so | commands, hot keys | Record: no key ends 500 ms early; `perch_clock:bad` |
| A minority of wrong clocks neither ends a key nor keeps it, even with only a bare majority running; plain writes go on | commands, guarantees | Record: those clocks are an hour slow, then an hour fast and leading, for 14 s each. No key ends 500 ms early, and one that a wrong node took does end. |
| `SCAN` has every acknowledged key | commands | Record |
| A consumer never skips, repeats or rewinds; `XREAD` is current; `XADD` gives its id | commands | Record |
| Planning, pins, budgets and changes of members alter no answer; a leader move fails no write | roster, `--help` | Record |
| Overload changes no answer; clients that do not read stay within `--memory` | guarantees | Record, and each process's peak memory |
| `/readyz` fails without a lease; a mended cluster comes back by itself | operations | Record |
| SIGTERM exits 0; a removed node stops; no node ends by itself | operations | Record |
| A restarted bare majority waits; `recover` loses nothing from sound disks, and asks first | operations | Record; the question by hand |
| A backup has every acknowledged write, and is the state at its position and hash | operations | Record: it is restored, and each key read |
| An import is as safe as any write, and survives an interruption and a takeover | import | Record |
| A damaged backup is refused; a restored log goes on from it; `--salvage` | operations | By hand, under load |
| A trimmed position is an error; a blocked read without a majority ends with `NOLEASE` | commands | By hand, since the judge needs the whole log |
| `init` refuses a cluster that exists; open addresses need TLS or `--insecure` | `--help` | By hand |
| Only TLS; `NOAUTH`; `NOPERM` also under `TAGGED`, `ONCE` and `MULTI`; tokens per user; the admin port's rights; no password in logs | security | By hand |
| The limits on keys, values and tokens; import's format; the metrics that the guides and alerts name | commands, import, operations | By hand |

| not checked by this harness | why |
|---|---|
| Power loss; a clock that steps under a running node | They need separate machines, and `-cluster` is for those. |
| A failed `fsync`, as opposed to a failed write | It needs a hook in the binary or a faulty device. |
| That a snapshot or an import resumes rather than starts anew; that the log stays bounded | A client sees the same answers either way. |
| Crashes during `perch init`; the 64 MiB of writes that pass a held one; that most of a region never sits out; the Go client leaving such a node; a source that sends none of the log | No fault aims at them yet. |
| Two processes under one name; two old disks in one restart; clocks beyond their bounds | Nothing is promised. |
| Throughput, tail latencies, hot keys' waits, the planner's thresholds, overload's 80% | They are measurements, which a busy machine and user-space proxies would spoil. |
| Refusing newer formats; replacing the authority; the other limits and commands; `useradd`, systemd, Prometheus | No fault bears on them. Not tried. |

## Runs

Six shared cores of a 32-core machine at a load average of 15 to 115, mostly two clusters at a time. **No run gave a wrong answer or lost a write**, and each of over 250 harms to a disk
was repaired under the same `serve` line. Every run that finished is listed. Faults were added along the way, so the earlier seeds now give another order.

| commit | geography, mix, seed | faults | reads, writes answered | worst resume | slowest write reply |
|---|---|---|---|---|---|
| bb9465c | `three`, seed 41 | the first harness's | 410,970; 43,665 | 736 ms | 3.5 s |
| fc5eeb6 | `three`, `bulky`, 51 | disks, backup, import | 203,913; 45,063 | | 3.5 s |
| fc5eeb6 | `pairs`, `flushes`, 52 | nine, with overload | 190,869; 65,020 | 754 ms | **4.7 s (D)** |
| fc5eeb6 | `five`, `reads`, 53 | disks | 434,132; 47,319 | | under 4 s |
| 5c6e7da | `pairs`, `reads`, 54 | all | 1,243,690; 125,288 | 722 ms | 3.9 s |
| 5c6e7da | `thin`, `bulky`, 55 | all | 396,994; 90,329 | 700 ms | 3.8 s |
| fb098d6 | `seven`, `flushes`, 57 | all | 737,383; 189,370 | under 1 s | **4.9 s (D)**, and E |
| 7fd0e81 | `three`, `bulky`, 56 | disks, replacements | 336,963; 72,419 | | under 4 s |
| 23a1d84 | `thin`, `reads`, 58 | four overloads | 59,669; 6,082 | | 1.7 s |
| 23a1d84 | `five`, `bulky`, 59 | all | 586,904; 109,779 | 615 ms | 3.8 s |
| 9a1e8d4 | `pairs`, `bulky`, 60 | disks | 423,427; 63,785 | | under 4 s |
| 0edd5c3 | `three`, `reads`, 61 | all | 1,042,269; 129,647 | 477 ms | 3.6 s |
| 0edd5c3 | `seven`, `reads`, 62 | 18, half of them disks | 507,651; 52,331 | 610 ms | 3.6 s |
| fc5eeb6, 374e3e1 | `-cluster`, five voters on one machine, 45 s each | a script's pause, kills and wrong clocks | | 311 ms in the second | |

The first harness, which had no harmed files, had ten runs on 7091115 to e38a730. They found A and B.

**The harness has been wrong too.** No limit changed for any of these.

- It blamed a node for a connection that dated from before the node was stopped, and timed a stranded tagged command wrongly.
- It took any unanswered `ONCE` for a late repeat, which failed seeds 51 and 52 until their records were judged again.
- It waited for a removed node to resume writes, since clients still held dead connections to it: seeds 59 and 61, also judged again.
- It gave up when `perch member remove` was refused just after a cut or a reset of all connections. Three runs of seed 56 were stopped to mend that.
- It counted E against the leader's move.

## The repeat after the last fixes

Commit 20cfda5, by someone who wrote neither the server nor the harness. **No run gave a wrong answer or lost a write. Three missed a real-time limit**, by up to 100 ms.

**On one machine**, five runs side by side on 4 to 6 cores each: `-geography G -mix M -rate R -seed S -real-time`, with all 40 faults.

| geography, mix, rate, seed | reads, writes answered | worst resume | slowest write reply | verdict |
|---|---|---|---|---|
| `three`, `reads`, 400, 71 | 1,037,093; 123,210 | 698 ms | 3.52 s | pass |
| `thin`, `bulky`, 150, 72 | 450,414; 94,339 | **1.10 s** | 3.81 s | **late (F)** |
| `five`, `bulky`, 100, 73 | 833,857; 163,302 | 525 ms | **4.04 s** | **late (D)**, and a node ended by SIGHUP |
| `pairs`, `reads`, 400, 74 | 1,401,605; 142,488 | 708 ms | **4.01 s** | **late (D)** |
| `seven`, `flushes`, 150, 75 | 754,543; 191,582 | 712 ms | 3.96 s | failed by the judge's mistake; the same record now passes |
| `five`, 73 again, alone on 12 cores | 641,774; 123,378 | 520 ms | 3.56 s | pass, which does not cancel the late replies above |

- D came again: 14 replies were late. The 8 that were printed are `UNKNOWN`s under `overload`, while the harness had stalls of 0.2 to 0.3 s. It is still not settled whose delay that is.
- The SIGHUP came when the shell that launched the run ended while that node was frozen. A frozen `sleep` ends the same way. The seed was run again for that reason alone.
- The judge said that 8 keys ended early. The log shows them ending on time. It searched the acknowledgements by times that the stream had since moved, so they were out of order.

**On six machines** with `kestrel`'s delays: five voters and a client, which ran two harnesses at once, `-cluster FILE -duration 300s` with `-mix reads` and with `-mix bulky -rate 100`.
Both passed, with 902,606 reads and 153,299 writes answered, and were then judged with `-timeline FAULTS -real-time`.

| fault | what shows |
|---|---|
| Power loss of each region in turn, which drops what was not synced | That node alone acknowledges nothing for 5 to 6 s. |
| Of two, one the leader; then of all five. They were first frozen within 0.2 s of each other. | 9 to 11 s at those two; 15 to 17 s at all. No write was lost. |
| Two clocks stepped an hour in opposite ways for 14 s, twice. The leader's went forward once and back once. | No gap of 1 s in writes, and no key ended early. The step shows in the nodes' own times. |
| The leader cut off for 9 s, then another voter | All 9,228 reads from 2.1 s into a cut went unanswered or were refused. |
| Two leaders paused for 5 s | Writes resumed within 624 ms. |

No write's reply took over 3.57 s. One limit fails there and means nothing: from one client machine, the median read at four nodes is the round trip to them, not under 20 ms.
Nodes logged no snapshot, so a power loss during one was not tried. Reading the log from the farthest node took nearly 3 minutes.

**322e1f1 then changed leases and takeovers.** With it, the same five geographies and mixes (seeds 81 to 85) had 16 faults each: pauses, cuts, kills, a leader's move and an old disk.
All passed with `-real-time`: 777 ms to resume and 3.79 s to reply, at worst. The whole list of faults and the separate machines were not repeated.

**The earlier corrections were checked**, and three were too loose. The first two changes below came with doctored histories that the old judge passed.

| correction | finding |
|---|---|
| `TRYAGAIN` after 2.8 s during a leader's move | It excused any slow refusal. Now the command ahead in the pipeline must have taken that long. |
| Late repeats under `ONCE` | Right, but a repeat that ran again was missed if its reply was lost. Now the log is asked. |
| Repeating `member remove` | It took any failure for 90 s. Now it has two leases, and prints each refusal. |
| Ignoring dead connections to a removed node | As strict: a node with any other write is still timed, and no time can get shorter. |
| The benchmark's `crowd` at one node | The same limits, but no longer a crowd at every node. That case is back as `crowds`, and [misses its recovery time](../overload.md). |
| The test of shedding, without TCP | 374e3e1 had stopped comparing replies, which fef5d67 restored. It now fails on each of 7 changes to `lag.go`. |

## The repeat with twenty nodes

Again from the documents, by someone who wrote none of the server, on a machine at a load average of about 50. **No run gave a wrong answer or lost a write.** Bold marks a missed real-time limit.

| commit | geography, mix, rate, seed | cores | faults | reads, writes answered | worst resume | slowest write reply |
|---|---|---|---|---|---|---|
| 118d811 | `three`, `reads`, 400, 101 | 3 | the earlier 40 | 1,177,492; 139,745 | 677 ms | 3.53 s |
| 118d811 | `thin`, `bulky`, 150, 102 | 3 | the earlier 40 | 557,238; 123,031 | 407 ms | 3.17 s |
| 118d811 | `pairs`, `reads`, 300, 104 | 3 | the earlier 40 | 1,178,801; 118,018 | 744 ms | **4.23 s (D)** |
| 85de924 | `five`, `chases`, 200, 103 | 2 | all 44 | 784,927; 63,305 | 568 ms | **4.14 s (D)** |
| 85de924 | `seven`, `flushes`, 150, 105 | 4 | all 44 | 987,371; 260,357 | 708 ms | **4.23 s (D)** |
| 85de924 | `twenty`, `chases`, 40, 106 | 9 | all 44 | 2,596,649; 163,022 | **1.04 s**, see below | **5.80 s (D)**, and **G** |
| 85de924 | `pairs`, `chases`, 100, 107 | 2 | 8, with the new ones | 263,263; 23,431 | 623 ms | 3.08 s |
| 9c372d8 | `twenty`, `chases`, 25, 108 | 7 | 9: noise, pauses, a replacement | 894,173; 110,119 | 860 ms | 2.75 s, and **H** |
| 9c372d8, printing its records of freezes | `twenty`, `chases`, 25, 109 | 7 | 9: noise after overload and disks | 739,962; 88,781 | | **5.79 s (D)**, and **H** |
| 9c372d8 | `pairs`, `reads`, 300, 110 | 5, and 6 for the harness | five overloads | 136,265; 11,389 | | 1.76 s |
| 9c372d8 | `twenty`, `chases`, 25, 111 | 7, and 4 for the harness | three overloads | 114,229; 11,032 | | **5.41 s (D)** |

A noisy node with two neighbours or more sat out 7 times of 8, and none that was alone did. It was back within 37 s, or within 414 ms of its neighbours failing. A stranded node named no leader within 675 ms.
A trickling source was given up after 30 s. **D** came only in runs whose harness stood still at about that time, for 1 s or more: under `overload`, and once
in another fault of seed 106. The harness carries the links too. In seed 110 it never stalled, and the limit held easily. So the 4 s is not shown for twenty flooded nodes.

**The harness was wrong twice.** A timer of the new outage in `ghost` undid the next cut, so that a connected node seemed to answer while cut off; a print of its time showed that.
And `chases` first wrote one command in 20, until seed 107. The node that "resumed" after 1.04 s was sent its first write at 689 ms, and answered in 351. The limit is unchanged.

## The repeat at 731e354

Commit 731e354, by someone who wrote none of it: all 44 faults, once on each geography, with `-real-time`. Each harness had cores of its own.
**No run gave a wrong answer or lost a write. Three of the six failed**, on what is in bold.

| geography, mix, rate, seed | cores of nodes, harness | reads, writes answered | worst resume | slowest write reply |
|---|---|---|---|---|
| `twenty`, `chases`, 25, 121 | 12, 6 | 2,323,346; 262,285 | 794 ms | **4.58 s (D)** |
| `three`, `reads`, 400, 122 | 4, 3 | 1,359,393; 154,675 | 802 ms | 3.23 s |
| `thin`, `bulky`, 150, 123 | 4, 3 | 643,061; 131,865 | 735 ms | **4.23 s (E)**, and **I** |
| `pairs`, `reads`, 300, 124 | 4, 3 | 1,576,887; 166,669 | 664 ms | 3.75 s |
| `five`, `bulky`, 100, 125 | 4, 3 | 858,852; 169,907 | 537 ms | 3.82 s |
| `seven`, `flushes`, 150, 126 | 5, 4 | 961,412; 252,511 | 578 ms | **4.89 s (D)** |

- **D** hit 156 and 10 writes, all sent in the first 2.3 s of `overload`. Each waited through stalls of the harness, which came to 2.6 and 1.4 s. So the 4 s is still not shown for eight or twenty flooded nodes.
- **E** is the server's own: three writes, with no stall of the harness.
- `thin` also missed the median of local reads, at 70 ms. That is the judge's mistake: the node had joined in the last fault, and its median was of one read.

`perch verify --duration 10m`, seed 2090499606, held all five promises through 116 faults; the slowest resume took 738 ms.

**915733b and a8d5386 then changed when a node sits out.** With them, `twenty`, `pairs` and `five` (seeds 131 to 133) had 15 faults each: noise, disks, pauses, cuts and a storm, but no overload.
All passed with `-real-time`: 836 ms to resume and 3.38 s to reply, at worst. In `twenty`, one node was ready only 76 s after a `stutter`, where no limit is judged, and a round of `spoil-disks` took about 80 s to mend. Neither was looked into.

**The changes to tests since 48a904b were checked.** Those not listed only add cases or follow a renaming.

| change | finding |
|---|---|
| The outage in `ghost` | Right, and stricter: the readers' links to the voters are cut too, and one `member remove` must now succeed. |
| More writes in `chases` | Right: at two writes a second, the wait for the next one counted as time to resume. The limit and the judge are the same. It does not show that seed 106 would have passed. |
| The server's test backend waits in `WaitSaved` | Right. With 20 ms between telling of an entry and saving it, the old one fails 3 times of 3 and the new one passes. No expectation changed. |
| Fewer seeds on under four cores | Too loose: `.ci/run` there also played 40 seeds for 300, and so skipped the check of rare situations. Now only a run under Go's default time limit does. |

## The whole check at a8d5386
The same seeds and faults, all six at once, so that each harness shared its nodes' cores. No write was lost, and the five promises held in all. **`seven` failed a check of safety: see J.**
That `thin` passed this time, and `seven` kept within 4 s, mends nothing: D, E and I still stood. Nor had the same seed shown J before, so one pass will not show that it is mended.

| | `twenty` | `three` | `thin` | `pairs` | `five` | `seven` |
|---|---|---|---|---|---|---|
| worst resume, ms | 937 | 771 | 714 | 767 | 517 | 636 |
| slowest write reply, s | **5.02 (D)** | 3.49 | 3.41 | 3.19 | 3.20 | 3.97 |

## On separate machines, at a8d5386
a8d5386 on five virtual machines with the `kestrel` delays, and the harness on a sixth: `blackbox -cluster F -duration 230s -mix reads`. The power was cut at one node, at two, and twice at all five. One clock was stepped an hour
forward and one an hour back, each for a minute. `use-1` was paused, and two nodes were cut off. Each outage shows in the record. All 57,876 acknowledged writes were in the log, and all 1,501,682 checks of reads held.
The time limits were not judged in this run.

## The changes to tests since 1a57629 were checked
Through 5715c62, by someone who wrote none of them. Those not listed only add cases or follow a renaming.

| change | finding |
|---|---|
| The flood's batch is encoded once | The same bytes at the same pace, so the flood can only be heavier. |
| Ten seconds without faults at the end | Too loose: in a short run they outweighed the 3 s between faults, and far reads there passed. Those now need a median of their own, at any node with five reads. |
| `banLasts` | Stricter: a ban must last 28 s, not 2, and be gone at 31. |
| A write before the time is known | It follows J's fix: `TRYAGAIN` for `LOADING`, and ten forms of deadline for one. |
| The narrow way without jitter, which is older | The failure was [the test's](../judging-peers.md#a-voter-behind-a-full-link). The jitter is back. |

The fixes for D were read too. Handing over or leaving with 10 to 30 MB still waiting to be ordered lost no write, in the simulator. **One older fault turned up, and is mended.** A deposed leader keeps the probes that reach it late, and echoed them
at its next turn, even if their sender had restarted. That voter then saw progress as far ahead as its last process had lived, and never suspected a leader that still sent reports. With three voters, writes could stall for that long.

## The release check

Before it, at aceba84, three new pairings passed with every fault and `-real-time`: `thin` with `chases` (seed 201), `three` with `bulky` (202) and `seven` with `reads` (203). The worst resume took 738 ms, and the slowest write reply 3.49 s.

Commit 9b878b3, by someone who wrote none of it: all 46 faults, once on each geography, with `-real-time`. The six ran at once, and the harnesses had cores apart from the nodes:
four for `twenty`'s, and seven for the other five together. **All six passed at the first try.** Only `twenty`'s harness stood still, twice, for 0.3 s at most.

| geography, mix, rate, seed | cores of nodes | reads, writes answered | worst resume | slowest write reply | round a trickle |
|---|---|---|---|---|---|
| `twenty`, `chases`, 25, 121 | 8 | 2,534,916; 284,200 | 824 ms | 3.49 s | 5.5 s |
| `three`, `reads`, 400, 122 | 2 | 1,557,539; 180,914 | 745 ms | 3.51 s | 2.6 s |
| `thin`, `bulky`, 150, 123 | 2 | 682,214; 151,994 | 606 ms | 3.21 s | 7.9 s |
| `pairs`, `reads`, 300, 124 | 3 | 1,833,378; 192,005 | 741 ms | 3.41 s | 3.0 s |
| `five`, `bulky`, 100, 125 | 3 | 992,724; 195,530 | 532 ms | 3.20 s | 6.4 s |
| `seven`, `flushes`, 150, 126 | 3 | 1,134,437; 291,658 | 575 ms | 3.22 s | 3.3 s |

The seeds are the earlier ones, but a fault has been added to the shuffle since, so these are not replays of the runs that found D, E, I and J.
The simulator passed 100,000 seeds of `TestSeeds` on the same code. The only later change to code is how `perch dev` and the tests choose their ports.

**On separate machines**: five voters of two cores with `kestrel`'s delays, and `blackbox -cluster F -duration 310s -mix reads` on a sixth. It passed, with 653,251 reads and 82,826 writes answered.

| fault | what shows |
|---|---|
| Power loss of one node; of two, one the leader; of all five | No write acknowledged for 8 s at that one, 11 s at those two, and 10 s at all. None was lost. |
| The leader's clock an hour forward and another an hour back, for 22 s | The steps show in the nodes' own times. Writes, lifetimes and ends went on as before, and nobody was in doubt. |
| Two voters off for 29 s, and the clocks of the leader and another an hour forward; then the same, an hour back | For about 10 s the three still gave lifetimes and ended keys. Then, until the two were back, every lifetime got `TRYAGAIN`, no key ended, and `perch_time_in_doubt` was 1 at all three. No plain write failed in that time. No key ended early. |
| The leader paused for 5 s | Writes resumed within 624 ms. |
| Two voters cut off for 12 s | All 10,177 reads from 2.1 s into the cut went unanswered or were refused. |

Judged again with `-timeline FAULTS -real-time`, the slowest write reply took 3.20 s. That verdict is a failure, on the limit that one client machine cannot meet: the median read at four nodes is the round trip to them.

**What is newly promised since 1a57629.** `--help` is unchanged. The tests named here passed at this commit.

| promise | checked by |
|---|---|
| While the time is in doubt, deadlines get `TRYAGAIN`, no key ends, other commands go on, and the metric is 1 | The separate machines; `outvote-clocks`; `TestNoBanEndsEarlyWhileTheClocksCannotBeSettled`, `TestOnlyDeadlinesAreRefusedWhileTheTimeIsInDoubt` |
| The same just after a start or a pause; such an entry's `time` is 0 | `TestAWokenNodeDoesNotTrustItsSlowClock`, `TestAWokenNodeDatesNoBanByWhatItKnewBefore`; `TestAWriteHasNoTimeWhileThatIsInDoubt` |
| A minority of wrong clocks moves a key's end only by the margins | Every record, against 500 ms; `TestAQueueMovesNoBan` |
| A reply within 4 s, also in a flood and behind slow untagged reads | Every record; `TestSlowReadsGiveWayToTheWriteBehindThem` |
| Tagged commands are refused when the memory for connections is spent | `TestTaggedCommandsAreRefusedNotLeftUnreadWhenMemoryIsSpent` |
| A node goes round a link that trickles, and comes back to it | `drip-leader`; `internal/lab/sim/trickle_test.go` |
| A rest lasts 70 s at most, so that the node is back in 75 | `TestNodeIsBackWithin75SecondsOfItsLastFreeze`. The records' longest was 21 s. |
| The alert `PerchTimeInDoubt`; `PerchLinkDown` for a trickle | Not checked here, but for the first one's metric |
| The 1.5 s behind a slow link; the 256 KiB a second; others' writes stalling once, for about 1 s; the cost of reads that miss the table | Not checked here. They are bounds from the design, or measurements. |

**Three changes to tests were checked.**

| change | finding |
|---|---|
| dd608f5, the narrow way | As strict: the same entries are counted against the same limit, now with jitter. 40 trials pass; without the fix, 4 of 4 fail with five copies. |
| 945b00c, the median of local reads | Stricter: it only adds a second median. The old judge passes the new doctored history. |
| `TestSeedsWhileLinksTrickle`, corrected before it landed | The four failures were the test's. Each came back when its correction was undone. 1,560 further seeds pass, and 15 of 40 fail if a link is never trusted again. |

In seed 729 the far end of the link left just after the heal, and nobody started it, so the link could not be tested. In the other three, the test's queue went on delivering a dead process's messages for 1 to 2.6 minutes
after the heal. In 71 and 172 that kept a removed node from being forgotten. In 2500 each such message wiped out the report of the process that had replaced it, so `recover` counted one disk too few. All three pass with those
queues if they are left to empty. A real link that is mended empties at once, and a new process's connection ends the old one's.

That a dead process's late message wipes its successor's report is left as it is. It costs time and no answer, but a relay with a long queue could still bring one.

## What it found

**A. A node that has just started gives lifetimes by its own clock, however wrong.** The write is acknowledged and the key ends at once. With three nodes, one
of them at `--clock-offset=-60s`, `SET k v EX 30` there leaves a `TTL` of 30. Kill it, start it, and repeat the `SET` until it answers `OK`: half a second later
the key is gone, 6 times of 6. In the runs, it hit writes taken within about half a second of the start.

**B. A pipelined write's `UNKNOWN` can come after more than 4 s.** In `GET`, a `MULTI` of reads, `SET`, … the reads were answered after 1.15 s and the writes got `UNKNOWN` after
4.61 s. The difference is the usual 3.5 s, so the time seems to count from when the write's turn comes, not from its arrival. Three pipelines in one run were late, by 0.2 to 0.6 s.

**C. A refused read may speak of a write.** `XREAD BLOCK 0` on a node that loses its majority, and a `GET` between pipelined writes, get
`NOLEASE the write may or may not take effect: it was not released in time`.

**These three are mended**, A and B in two steps each. A node now takes no write until it has compared its clock with a majority's; the first fix still fell back
on its own clock after a second. A write's time now counts from its arrival; the first fix missed reads that go through the log between writes, and at 5d68594 two of three runs still had
`UNKNOWN`s at 4.3 and 4.5 s. The later runs are in [fault-runs.md](fault-runs.md). Since J, only writes that set a deadline wait for that comparison.

**D. Under `overload`, writes were answered after up to 5.8 s. This is mended.** The harness always stood still at those times, so we suspected it alone, wrongly. We then timed each write at both ends.
Of 29 late ones in `twenty`, 20 had waited about a second in the harness, and 9 had spent 4.3 to 5.3 s inside a node.

| cause | seen | now |
|---|---|---|
| The harness encoded each batch of its flood anew. | 73% of its processor time | It does so once. That makes the flood heavier: 23 million reads a second for 10, and 0.9 million writes for 0.2. |
| A new ballot walked all of a key's marks for each slot that it overwrote. | Under that flood one loop stopped for 31 s, and two never came back. A second run's stacks showed where. | Linear time (`gate/marks.go`) |
| A new leader ordered all that had waited for it in one round. | Rounds of 0.8 to 1.8 s, in which no write timed out | 1 MiB a round (`replica/leader.go`) |
| Once others had spent the memory for clients, a connection with 16 KiB waiting was not read. | 1.6 s in the socket, put down to this by its pattern | Tagged commands are refused (`server/conn.go`). Untagged ones still wait. |

The heavier flood failed twice on the old server, with one reply after 33.8 s. On the way, one write was late by **E**, at 4.15 s. One run failed because a node still sat out when its
shortened `-patience 30s` ended; a rest may last 70 s, and the default is 90. A run of `twenty` on eight shared cores, made while these fixes were landing, had 89 late writes, up to 4.9 s. Its commit was not recorded. With all of these mended, twelve runs of three floods each, on `twenty` and `seven`, passed with `-real-time`. The slowest reply took 3.38 s, or 3.52 s where the harness shared nine cores
with twenty nodes. Local reads cost the same, within the noise: a packet of 16 took 1.8 to 3.7 µs against 1.9 to 3.0, in six turns each. Writes still time out on the loop, so a round of a second would still make them late.
A run now also ends with 10 s without faults, so that a node that joined in the last one has enough reads for a median.

**E. Untagged reads at the head of a pipeline wait one after another.** Just after the leader moved to an outpost of `seven`, which has no clock bound, three reads of busy keys took a second each.
The writes behind them got `TRYAGAIN`, in a healthy cluster. commands.md allows that. While there is no leader, such reads also hold back the refusal:
in seed 123 they took 1.1, 0.6 and 2.5 s, and the writes got `TRYAGAIN` after 4.23 s. **That is mended**: a read now gives up when the first write behind it is 3.2 s old (`TestSlowReadsGiveWayToTheWriteBehindThem`).

**F. A reader resumed writes 1.10 s after the leader's region paused.** The voters took 0.57 s. A client had sent that reader a value of 941 kB during the takeover, and its small writes were
answered in the same instant as that one. They probably travelled behind it, over `thin`'s links of 50 Mbit/s. This is not mended: a node's writes keep their order on the way to the leader, and that value takes 150 ms on each such link. guarantees.md now states the exception.

**G. One noisy node did not sit out.** That its grantors had barred it was incidental. Just before, `break-snapshot` had reset all connections five times, and every node took that for freezes of its own.
With `-geography twenty -mix chases -rate 25 -seed 106 -faults calm,break-snapshot,move-leader,noise` it happened again: the others' records were about 0.9 s, so the noisy node needed 4.3 s, and had 2.8.
**[Mended](../judging-peers.md#a-noisy-host)**: it now sits out there after 13 s. The node that was ready 76 s after a `stutter` fits the longest rest, 75 s, and then the wait for a lease. The simulator missed the promise in the same way, and the rest is now 70 s.
By their times, the 80 s of `spoil-disks` were such a rest too, begun by stalls of the harness at a node that had been noisy a minute before. That run's logs are gone.

**H. A node that sits out refuses a few reads when it is short of a processor**: 4 of 2,200 commands, on cores that were 80% busy, with `NOLEASE … too much work waiting`. A crowded node without a lease
forwards nothing, so that it can get its lease back, and that also hit one that gave it up. 731e354 mended that; in seed 121 such nodes answered 744 commands of 744.

**I. A voter whose link from the leader trickled was of little use until that link mended.** `drip-snapshot` slows the first link that brings a large parcel. In seed 123 the snapshot came in 7.5 s, so it had
missed its aim, and by the logs hit the leader's link. For 90 s the voter held no lease, refused a third of its reads and acknowledged almost no write; it was ready 0.9 s after the mending. The others went on.
**[Mended](../judging-peers.md#a-link-that-trickles)**: a node now goes round such a link. The new fault `drip-leader` aims at it, and comes after all others so that seeds keep their order.
With `-geography thin -mix bulky -rate 150 -seed 123 -faults calm,calm,calm,drip-leader,drip-leader,drip-snapshot,drip-leader` the voter was still out after 40 s in two of three; in the third a takeover saved it.
A first fix took 23.6 s once, as it was slow to trust an earlier link again. Now it serves after 3.9, 4.9 and 9.8 s, the last just after its own start. Seed 123 with all 45 faults passed, and made no other detour.

**J. Eleven keys of 36,275 ended over 500 ms early.** In `seven` (`-mix flushes -rate 150 -seed 126`) they were set just after `perch recover` on a bare majority, two of whose four clocks were 3 s slow.
Those two went by the median of the four, which was their own. **Mended**: such a node now [refuses deadlines](../commands.md#expiry). `TestNoBanEndsEarlyWhileTheClocksCannotBeSettled` failed in all four of its cases before.

**K. A healthy new node never got a lease**, since uneven links made it seem late to one of the two voters. [Mended](../judging-peers.md#links-that-are-slower-one-way).

## As a new user

What follows has since been mended too.

From a fresh clone of 7091115 with empty caches, `go run ./cmd/perch dev` was ready in 52 s. The README's other commands did what it says, and the data survived Ctrl-C.
So did those of operations.md, security.md, import.md and roster.md, on three nodes with TLS and users, except:

- **`go test ./...` fails**, in `internal/lab/sim/mutants`, also on b561372. On 7091115 three patches no longer matched the code, and six scenarios passed without their guards.
- The README's "Measured" section is still a placeholder.
- `perch certs --renew` needs `--config`, and `perch backup --salvage` needs a file and `--config`. The guides give both without.
- Deploy runs `install perch …`, but no page says how to build it.
