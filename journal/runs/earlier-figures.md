# Figures of earlier code

These were measured at 754e7f0 or before. [The manual](../../docs/performance.md) has the present ones. Unless a figure says otherwise, one 32-core AMD EPYC virtual machine ran all five nodes, the emulated `kestrel` distances and the generator.

## Beside etcd and Redis
```sh
# Linux, with redis-server, redis-benchmark and taskset
go run -C compare . --keys 300000 --reads 5000 --duration 6s --peak 6s --out ../journal/runs/charts
```
This starts each system in turn, loads the same keys and runs `steady` from the same generator, which checks every answer.

- **etcd** 3.7.4 has a member in each region and its leader in the central one, with heartbeats of 300 ms. Clients use their own region's member,
  and reads are linearizable.
- **Redis** 7.0.15 is one primary in the central region, since a replica would give stale answers. It saves nothing.
- The generator reaches those two through a translator on loopback.
- For **reads per CPU-second**, the central server is pinned to the given cores and read as fast as possible, by `redis-benchmark` or
  etcd's own client, while writes flow. All of its CPU time counts, its part in the writes included.

These are the medians and ranges of five runs of 194cfde, with 125 writes a second, on machines that ran nothing else. No answer was wrong. Two of etcd's runs
are void, as the generator was up to 1.3 ms late, and they agree with its other three. [journal/runs/baseline.md](baseline.md#beside-etcd-and-redis) has each run, and a sixth in which etcd did not start properly.

| | Perch | etcd | Redis |
|---|---|---|---|
| read p99, worst region, ms | 0.99 (0.96 to 1.08) | 481 (477 to 482) | 155 |
| write p99, worst region, ms | 281 (281 to 282) | 243 (241 to 246) | 155 |
| peak on four cores, thousand reads a second | 1,710 (1,499 to 1,988) | 33 (29 to 35) | 472 (420 to 500) |
| thousand reads per CPU-second, 16 a packet or by gRPC, one core | 676 (554 to 754) | 16 (15 to 18) | 587 (505 to 629) |
| the same on four cores | 639 (550 to 682) | 10 (9 to 11) | 559 (477 to 605) |
| one a packet, one core | 61 (46 to 66) | | 68 (67 to 78) |
| the same on four cores | 60 (51 to 70) | | 73 (71 to 81) |

The charts show the run that was Perch's worst against Redis.

![Read p99 by region](charts/read-p99.svg)
![Write p99 by region](charts/write-p99.svg)
![Reads per CPU-second](charts/reads-per-cpu.svg)

**Against etcd**, writes take longer, since they wait for every region that reads their key, and not only for a majority.

**Against Redis**, per CPU-second, Perch is ahead when requests are batched and writes are few. It is at about its aim when they are not batched, and behind when writes are many.
The rows with more writes are three runs of 6348d55, with `--keys 300000 --duration 0s --peak 3500ms` and `--writes`.

| times Redis's reads per CPU-second | writes a second | one core | four cores |
|---|---|---|---|
| 16 a packet (aim: 1) | 125 | 1.10 to 1.28 | 1.06 to 1.19 |
| | 1,000 | 1.14 to 1.62 | **0.95** to 1.16 |
| | 8,000 | **0.83 to 0.99** | **0.67 to 0.73** |
| one a packet (aim: 0.8) | 125 | **0.62** to 0.93 | **0.72** to 0.95 |
| | 1,000 | **0.71** to 0.81 | **0.77** to 0.97 |
| | 8,000 | **0.67 to 0.79** | 0.80 to 0.83 |

Both servers' rates wander from run to run. Leases, reports and synced writes take 0.2 to 0.3 of a core at up to 1,000 writes a second, and that counts too.
With 8,000 writes a second, held reads probably also stall `redis-benchmark`'s connections.

[journal/read-cost.md](../read-cost.md) compares Valkey. [journal/client-edge.md](../client-edge.md) has the price of the loop's rare rounds (about 5 ms of a write's p99), and figures for the Go client and TLS.

## Writes
These runs are from before batches. They had five virtual machines of 8 cores, one in each site, each with its region's generator. Runs last 20 or 30 s, on a new cluster each.
```sh
perch bench --config cluster.toml --keys 2000000 --skip-load --regions R --reads 100000 --writes 100000 --connections 2
```
| 100,000 writes a second (aim: p99 of 300 ms) | write p99 in the worst region, or the share refused |
|---|---|
| **a8d5386**, on new machines whose hosts withheld up to 5% of the time | **0.9% / 1.3% / 0.5%** |
| the same with `--once`, as the Go client writes | 298 ms and 0.08% / **0.5%** |
| on other new machines, with quiet hosts: 48a904b, then 6348d55 | 280 ms; **310** ms |
| the same machines an hour of heavy use later, in turn: 915733b | 292 ms / **306** ms / **2.0%** |
| and 48a904b | **2.2%** / 297 ms / **4.9%** |
| 915733b, while fifteen more of our machines computed flat out | **365** ms / **1.1%** / **445** ms |
| with `--once`: 6348d55 for 60 s on the quiet hosts, and 915733b for 45 s beside those fifteen | **608** ms and **0.5%**; **4.7%** |
| with one host that withheld a fifth of its time: 48a904b, and the baseline | **2.5%**; **798** ms, and that host's region failed wholly |

**So the aim is missed: only four runs of nineteen met it.** The median is 272 to 280 ms in every run of ours. The bad runs each have a stall of half a second or so. We have not found what causes
those stalls; at a8d5386 next to no packets were retransmitted. In the runs that refused nothing, uncontended read p99 was 1.7 to 7.1 ms, and at most 1.7 ms over `PING`'s. Most of the later runs are void, for a late generator.
Kestrel's 25,000 a second leave room for such a stall: none was refused [at full load](#full-load-on-15-virtual-machines).

A node takes about two cores at 100,000 a second.

`perch import` loaded 10 million keys in random order at 459,000 to 502,000 a second, in three runs of 686cbcc. With 200 ms added to the leader's syncs it loaded 2.3 to 3.1 million in 28 s, and no leader or lease was lost.
So an import goes at the pace of the slowest disk. 200 million keys in 15 minutes are 222,000 a second, for which we estimate that each disk must
take 125 MB a second in key order, and more in random order. [journal/write-path.md](../write-path.md) has the profiles.

## 200 million keys
One node with `--memory 30GiB` and no distance, its folder in memory, on a machine that was busy with other work. One run.

| | |
|---|---|
| loading | 12 min 37 s, at low priority; the node's lease lapsed 11 times |
| the table | 21.2 GB: 22 bytes a key beyond key and value |
| the whole process | 22.0 GB: 26 bytes a key beyond key and value |
| on disk | 14.0 GiB of keys, 1.5 GiB of log, and 3.1 GiB of stream |
| from a start until the first answer | 4.9 s, after a clean stop, with `--memory 3GiB` |

The table's overhead stays at 21 bytes after every value has changed size ([journal/table.md](../table.md)). A small table pays more: up to **34.8** bytes with one million keys, where the aim is 32.

## Full load, on 15 virtual machines
200 million keys, 2 million reads and 25,000 writes a second, on three machines of 8 cores and 32 GiB in each of five sites, with a generator on a further machine in each (194cfde). No request failed and no answer was wrong.
[journal/runs/full-load.md](full-load.md) has the commands and every region's figures.

| worst region | aim | measured |
|---|---|---|
| read p99 over 15 minutes, one run | `PING`'s + 2 ms | 6.6 ms, within 0.1 of `PING`'s; void in one region, whose generator was 1.2 ms late |
| write p99 in that run | 300 ms | 291 ms |
| 60% of the reads in one region, three runs of 55 s | the same | reads within 0.2 ms of `PING`'s; writes 287 / **526** / **461** ms, from one stall in each |
| `hot`, three runs of 25 s: reads | 55 ms | **56.2** / 54.3 / **55.3** ms, with `PING` at 7 to 11 |
| and writes | 320 ms | 308 / 307 / 317 ms |
| write stall when the leader, a responder, a reader or a region stops | 1 s | at most 760, 744, 747 and 727 ms |
| loading | 15 min | 9 min 34 s |
| a restart, until the node answers | 10 s | 3.8 to 7.5 s |
| an empty node rebuilds under load (915733b) | 15 min | about 5 min; write p99 was **360 ms** meanwhile |
| each node | | 1.2 to 2.1 cores, 24 GiB |
| between regions | | 13 MB/s from the leader, and up to 0.5 from each other node |

These hosts were quiet. In an earlier sitting, on hosts that withheld up to a fifth of the time, write p99 was **555 ms**. A node that keeps freezing [sits out](../../docs/operations.md), which is shown in simulation and on nine nodes, but not at this size.

From 5 to 15 to 30 nodes, reads grew 0.94 and 0.93 times as fast as the nodes, and the log's bytes between regions did not grow. Write p99 went from about 275 to 281, and then to 286, 287 and **320** ms in three runs
([journal/runs/many-nodes.md](many-nodes.md)). In simulation it is 280 ms with 100 nodes and 291 with 300 ([journal/gathering.md](../gathering.md)).

## Data beyond memory
One node with `--memory 1GiB` and no distance held 26 million keys, which is 2.2 GB, and its table a tenth of them. The files were in the page cache. This is one run of 69c5cb4, on a machine
that ran nothing else. The process peaked at 813 MiB, no request of `steady` failed, and no answer was wrong.

| `perch bench --config one.toml --keys 26000000` with | |
|---|---|
| `--load-only` | 390,000 keys a second |
| `--skip-load --connections 8 --duration 15s`: 50,000 reads and 625 writes a second | read p99 1.9 ms, as was `PING`'s; write p99 2.5 ms |
| the same with `--writes 20000` | read p99 4.1 ms, and `PING`'s 3.7; write p99 7.3 ms |

Uniform reads nearly all miss the table. They ran at 34,000 to 39,000 a second, and cost **59 to 108 µs** of CPU each ([method](loose-ends.md#reads-that-miss-the-table)).

While the disk takes over 150 µs a read, `TAGGED` reads go to it several at a time and hold up nothing else. Otherwise, and for untagged commands, a connection
waits for one read at a time, so **use more connections** when data outgrows memory. The same holds for the first minutes after a start, while a node loads about
a million keys a second.

## Other results and misses
- When a node other than the leader freezes, writes stall for 715 to 725 ms in a run's worst trial, and the other regions go on reading locally. That is the first release, with
  `perch bench --trials 4 --keys 100000 --reads 8000 --writes 1000 --fault pause:responder:3s`. [The fault runs](fault-runs.md) have other faults and geographies.
- A write that only its own region reads [waits for the global writes before it](../../docs/guarantees.md#what-the-one-order-promises). On `regional`, such writes have a p99 of 221 to 301 ms, by region ([journal](cost-of-the-fixes.md)).
- At full size, with clocks kept by chronyd, `steady` reads of stock clients were within 0.7 ms of `PING`, and write p99 was 308 and 345 ms on busy hosts ([journal](reads-runs.md)).
- On `rough` at 5,000 writes a second, read p99 was 3.5 ms and write p99 316. Blocking UDP under load stalled writes once, for 0.4 to 0.6 s ([single runs on a busy machine](../transport-wiring.md)).
- On a clean network, all links between regions together carry 8.4 MB/s at 2,000 writes a second, and 23.6 at 25,000. Over TCP they carry 4.0 and 17.9 ([single runs](../transport-wiring.md#the-cost-on-a-clean-network)). A link that has had outages carries 2.5 times its payload for five minutes.
- At three times its capacity for writes, a cluster kept 87% of its peak rate, in [one run on a busy machine](../waiting-for-room.md#measured). 2,000 connections that flood a node with small reads take over 20 s to recover ([journal](../overload.md)).
- A write is to be answered within 4 s. With twenty flooded nodes on one machine, the slowest took 3.5 s, and on six shared cores [4.5 s](outside-check-8.md#what-broke).
- Some oddities were [seen once, and not traced](testers.md#seen-once-and-not-traced).

## The targets as they stood at 6106633

Unless a row says otherwise, one 32-core AMD EPYC virtual machine ran five nodes, the emulated `kestrel` network and the load generator. Latencies are p99 in the worst region, in ms.
A run is *void* if the generator was itself over 1 ms late. Most runs lasted under a minute, and all were made during development, not on the final commit.
Each link gives the method and the single runs. [Benchmarking](../../docs/benchmarking.md) defines the workloads, clients and geographies.

### Latency

```sh
perch bench --geography kestrel --max-clock-offset 1ms --client in-order --workload steady --keys 200000 --reads 20000 --writes 2000
```

| case | target | measured | verdict |
|---|---|---|---|
| [`steady`](runs-on-rough.md#after-the-applier-caches-and-the-shorter-nap): reads | `PING` + 1 | 1.5 to 1.6, as `PING` | met in two runs; a third was void, at 27 |
| writes | 300 | 297 to 298 | met; the void run had 359 |
| `steady` on `rough`: reads; writes | `PING` + 2; 335 | 1.2 to 1.3; 306 | met in two runs; a third was void |
| `hot` on `rough` | the same | 1.8, `PING` 1.4; 306 | met in two runs; a third was void |
| `steady` on `rough`, 25,000 writes a second | the same | 2.6 to 55; 308 to 412 | all three **void** |
| [1% loss](../transport-wiring.md): writes, random loss; bursts | 335 | 307; 326 | met, single runs |
| [Clocks 50 ms apart](cost-of-the-fixes.md#after-the-third-batch-of-fixes), `steady`: reads; writes | 50; 305 | 38 to 40; 302 | met, on older code |
| the same, `hot` | 55; 320 | 51; 313 to 314 | met, on older code |
| [`wide`](../stop-times-from-releases.md): reads' wait; writes | 2; 400 | 2; 380 | met in simulation |
| [Ten random geographies](../one-sick-node.md#on-real-processes) with lopsided links: reads | `PING` + 2 | 61 to 172 in seven. With clock bounds of 3 to 9 ms, two still miss. | **missed**; mostly void |
| [`regional`](../notices.md#on-real-processes), `tagged`, 25,000 writes a second: regional writes | 205 | 141 to 204 in four regions, 219 in `apn` | **missed** |
| its global writes | no worse than 300 | 282 | met; reads void |
| [Leaderboard](../large-collections.md#a-leaderboard) of a million, 25,000 updates a second: ranks | `PING` + 1 | 44 to 66, `PING` 8 to 13; busy host | **missed** |

### Faults

| case | target | measured | verdict |
|---|---|---|---|
| [Leader freezes](runs-on-rough.md#takeovers) on `rough`, at 25,000 writes a second | writes resume in 1 s | 622 ms, worst of 24. In [20 earlier trials](../transport-wiring.md#loss), 753, and once 973. | met |
| [Leader freezes while its standby is down](outside-check-15.md#the-demonstrations-of-earlier-bugs) | 1 s | 1,093 ms on shared cores; 654 alone | **missed** once |
| Leader freezes at 275,000, and a pause of 150 ms at that rate | 1 s; no refusal | | **not measured** |
| [Leader freezes in an overload](../takeovers-in-an-overload.md) | 1 s | 834 to 949 ms in simulation | [**missed**](../../README.md#known-issues) on starved cores |
| [Ten minutes on `rough`](../paths.md) | no takeover | none | met in simulation |
| [One sick node](../one-sick-node.md): other regions' reads over 2 ms, simulated | under 5% | sick disk 1%; 5% loss up to 7%; cut link 90% at first, mostly 2% after 2 s | **missed** at a fault's start; real runs were void |
| [Three times the load that it can carry](../applier.md#overload-expiry-and-memory), three nodes of one core | 90% of peak, leases kept | over 100%, but writes took 1 to 2 s | met, one run |

### Writes

`internal/lab/cases/writes.sh` and `peak.sh` make [these single runs](../applier.md#on-a-machine-of-32-processors).

| case | target | measured | verdict |
|---|---|---|---|
| 150,000 `ONCE` writes a second, four cores a node, data on a memory file system | writes 310; reads `PING` + 1 | 305; 2.6, `PING` 2.3 | met |
| 275,000 | the same, for ten minutes | [all carried for 15 s](../applier.md#later-runs-at-275000): 317 to 375; 13 to 29, `PING` 4 to 11. On a crowded host up to 13% failed. | **missed** |
| 275,000, five nodes on one disk | | 17% refused | **missed** |
| [275,000, five machines of eight cores](writes-on-separate-machines.md) | | all carried over tuned TCP; 166,000 over UDP in a tunnel | **void** for latency |
| Peak of plain writes, three nodes of eight cores | 600,000 a second; aim 1 million | 602,000 | met; aim missed |

A write costs each node about 7.6 µs of CPU, and 450 bytes written to disk. The one serial stage, which runs the commands, would be full at 430,000 `ONCE` writes a second.

All links between regions together [carry](../transport-wiring.md#the-cost-on-a-clean-network) 8.4 MB/s at 2,000 writes a second, and 23.6 at 25,000. Without parity, over TCP, they carry 4.0 and 17.9.

### Caches

`internal/lab/cases/caches.sh` makes [these runs](../cache.md#measurements), most of them once.

| case | target | measured | verdict |
|---|---|---|---|
| `players`, beside 25,000 writes a second | 25 million keys a second | 25.0 million at 99.87% hits, 45 Go clients | rate met; **void** for latency |
| `steady`, 3 million keys a second | report it | 8.9% hits, and failures; not repeated after a fix | **overloaded** |
| A hit in the Go client | 200 ns | `AppendGet` 160, `Get` 226 | **missed** by `Get` |
| What the edge adds to a miss | 0.3 | 0.44 to 1.6 | **missed** |
| 1,000 caches at one node | under one core | 0.5 to 1.2 | **unclear** |
| Writes with 0, 1,000 and 1,000 frozen caches | unchanged | 301, 306, 313; in another series 302, 424, 1,044 | **void** |
| Client processes | 200,000 | 9,900 connections at one edge; 5,000 caches overload eight cores | **not measured** as a whole |

### Data beyond memory

`internal/lab/cases/cold.sh` and `size.sh` make [these single runs](../cold-reads.md#what-it-costs-now), with the page cache bounded.

| case | target | measured | verdict |
|---|---|---|---|
| `cold`, one node of eight cores, 50,000 reads and 25,000 writes a second | `PING` + 2 | 2.7, `PING` 1.4 | met |
| `cold`, five nodes on one disk, 100,000 reads a second | no failure | 18% of reads and 15% of writes failed | **missed** |
| Conditional writes to keys on disk, eight cores | 100,000 a second | 84,000 | **missed** |
| [Ten times the keys](ten-times-the-data.md) in the same memory | 50 and 500 million | 8 and 80 million: a read costs 24 and 32 µs, a `SET` 12 and 14 | **smaller** than asked |

### Scale

The target is 10 billion keys (3.2 TB) on 30 servers. **That was not run.** By [arithmetic](ten-times-the-data.md#reasoned), compaction fails first: a disk that sustains 1 GB/s carries about 110,000 evenly spread writes a second, not 275,000.

**The proof load was not run either.** It is 275,000 writes and one region's 5 million reads a second, for 15 minutes, on 100 million keys or more.

[The largest run](full-load.md) is of older code, on 15 machines of eight cores: 200 million keys, 2 million reads and 25,000 writes a second, for 15 minutes. Reads took 6.6 ms, as `PING` did, and writes 291. One region was void.
Capacity for reads [grew almost in proportion](many-nodes.md) from 5 to 30 nodes.

A rebuild or a backup [copies about 510 MB a second](../sorted-files.md#measured) on loopback, tried up to 1.4 GB.

### Beside other systems

| one node, on the same cores as the other system | target | measured | verdict |
|---|---|---|---|
| [Durable writes](../applier.md#on-a-machine-of-32-processors), over Valkey with `appendfsync always` | 2 times | 1.5 | **missed** |
| [Reads per CPU-second](../reads-beside-writes.md), over Valkey | 1.5 times | 0.92 | **missed** |
| Read p99 under 25,000 writes a second, over Valkey's | 1.5 times | | all runs **void** |
| [Reads beyond memory](../cold-reads.md#what-it-costs-now), over Kvrocks, files cached | 1 | 0.96 | **just missed** |
| Conditional writes, likewise | 1 | 4.9 | met |

[Five runs of older code](baseline.md#beside-etcd-and-redis) compare five regions of Perch with five of etcd 3.7, and with one central Redis 7.0. These are the medians, and [the charts](charts) show each region.

```sh
go run -C compare . --keys 300000 --reads 5000 --duration 6s --peak 6s --out ../journal/runs/charts
```

| | Perch | etcd | Redis |
|---|---|---|---|
| read p99 | 0.99 | 481 | 155 |
| write p99 | 281 | 243 | 155 |
| thousand batched reads per CPU-second | 676 | 16 | 587 |

### Other targets

- A ban should reach 5,000 subscribers in every region within 50 ms. [With 1,000 in each](../notifications.md), a region's delivery took 24 ms at worst, and the last message came 61 ms after the ban's reply. The full size is **not measured**.
- 2,000 sales a second of one item across five regions is **not measured**.
- 400,000 keys that fall due together should expire within 1 s. They [took 2.2 s](../applier.md#overload-expiry-and-memory) on a busy machine: **missed**.
- A restore to just before a `FLUSHALL` is **not built**.
- The limits on latency apply to `tagged`, `in-order` and `pool` clients alike. Most rows above measure only one kind.
