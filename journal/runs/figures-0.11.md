# Figures for 0.11

These are the single runs behind [the manual's table](../../docs/performance.md). Each sitting had a fresh virtual machine of 32 AMD EPYC cores that ran nothing else.
a24aee12 (0.10) and the new build took turns, three times, under the new build's generator and emulator, with a new seed each time. Cells give the runs in order. Latencies are p99 in the worst region, in ms, and a *v* marks a void run.

The new build was **7e24d570d** in the first two sittings. Later fixes took resting paths out (3fd629b0f), and gave a small heap less room for garbage.

## What was wrong

**At 275,000 writes a second, 0.11 is slower than 0.10 in every turn,** and reads of `hot` are about 0.3 ms slower. Neither was traced. [Earlier runs](../heavy-writes.md) saw such reads with horizons.

**Three runs reported stale values, and we blame the generator.** `perch bench` ended with its last writes in flight. Our script began the next run at once, so some of those writes landed after that run had loaded its first keys.
The first report, of five answers on `hot`, had only the checker's usual message, and its logs were lost. Its first key was among the first 1% to be loaded.
We then gave an earlier run's value a message of its own. It came twice more in the second sitting, once with each build, at the very first key.
With one region 300 ms farther away, it came in 2 of 7 runs of 0.10 that followed another at once, and in 5 of 7 of the new build. It came in none of 14 that waited 2 s. No other wrong answer was seen. `perch bench` now waits for its last writes.

## Latency

```sh
perch dev --binary NODES --port 0 --max-clock-offset 1ms    # each node on four cores, with data in /dev/shm
perch bench --config cluster.toml --keys 200000 --reads 20000 --writes 25000 --client in-order --warm-up 6s --duration 6s
```

Workloads followed each other on one cluster, with 3 s of warm-up, or 8 for `sessions`. So only its keys with short TTLs fell due. Edges were of the nodes' release, with `in-order` clients and 38% hits.
No request failed, and no leader changed. *Over* is the most by which a region's reads exceed its own `PING`.

**The first sitting** had 50,000 reads a second, and left the generator five cores. `PING` took about 4 ms with either build. With eight cores and 20,000 reads it took 0.7, and we did not find out which change mattered.

| case | build | reads | `PING` | over | writes |
|---|---|---|---|---|---|
| `steady` | 0.10 | 8.05v, 3.46, 3.23 | 7.05, 3.55, 3.53 | 1.82, 0.46, 0.24 | 306, 299, 297 |
| | 0.11 | 3.39, 4.23, 3.12 | 3.62, 4.49, 3.38 | 0.16, 0.33, 0.08 | 286, 285, 285 |
| `hot` | 0.10 | 7.47v, 5.20, 4.89 | 5.95, 4.17, 4.08 | 2.34, 1.02, 1.24 | 303, 298, 298 |
| | 0.11 | 4.95, stale, 4.56 | 4.07, -, 3.80 | 0.88, -, 1.41 | 287, -, 287 |
| by an edge | 0.10 | 3.94, 2.48, 2.89 | 3.96, 2.33, 2.51 | 0.35, 0.34, 0.69 | 304, 301, 304 |
| | 0.11 | 2.34, 2.44, 2.52 | 2.68, 1.91, 2.30 | 0.03, 0.54, 0.46 | 288, 289, 289 |
| `sessions` | 0.10 | 536, 502, 609 | 5.47, 4.89, 4.67 | 532, 497, 605 | 305, 301, 301 |
| | 0.11 | 6.38, 4.88, 3.67 | 4.30, 5.93, 4.01 | 2.40, 0.29, 0.51 | 295, 289, 290 |
| on `rough` | 0.10 | 3.69, 3.21, 3.62 | 3.66, 3.67, 3.87 | 0.49, 0.28, 0.42 | 311, 308, 307 |
| | 0.11 | 3.23, 3.94, 4.16 | 3.71, 4.52, 4.41 | 0.29, 0.39, 0.53 | 293, 293, 295 |
| clocks within 50 ms | 0.10 | 46.8, 46.8, 46.8 | 4.90, 4.06, 5.58 | | 281, 281, 280 |
| | 0.11 | 46.6, 47.2, 47.1 | 4.71, 4.70, 4.94 | | 283, 280, 283 |
| `hot`, likewise | 0.10 | 60.3, 57.0, 57.4 | 8.52, 6.10, 7.17 | | 294, 285, 285 |
| | 0.11 | 58.5, 57.9, 56.7 | 9.68, 6.24, 8.86 | | 288, 286, 285 |

**The second sitting** had eight cores for the generator, and 20,000 reads a second. The last case is `DURATION=15 internal/lab/cases/writes.sh ./perch --keys 2000000`, with 100,000 reads a second. All its writes were carried.

| case | build | reads | `PING` | over | writes |
|---|---|---|---|---|---|
| `steady` | 0.10 | 1.25, 1.31, 1.24 | 0.72, 0.74, 0.64 | 0.56, 0.61, 0.64 | 297, 296, 296 |
| | 0.11 | 1.29, 1.34, 1.41 | 0.70, 0.71, 0.71 | 0.62, 0.70, 0.71 | 284, 284, 284 |
| `hot` | 0.10 | 2.20, 2.56, 2.23 | 0.78, 0.92, 0.69 | 1.47, 1.80, 1.54 | 299, 298, 297 |
| | 0.11 | 2.61, 2.62, 2.79 | 0.77, 0.81, 0.72 | 1.84, 1.87, 2.09 | 286, 287, 285 |
| `steady`, 2,000 writes | 0.10 | 0.58, 0.85, stale | 0.46, 0.67, - | 0.12, 0.18, - | 300, 300, - |
| | 0.11 | 0.64, stale, 0.67 | 0.53, -, 0.56 | 0.13, -, 0.17 | 289, -, 287 |
| 275,000 `ONCE` writes | 0.10 | 18.2, 7.03, 5.78 | 6.05, 3.52, 3.44 | 12.8, 3.51, 3.21 | 353, 314, 315 |
| | 0.11 | 112v, 16.0, 15.3 | 25.4, 7.42, 5.59 | 86.5, 8.60, 11.1 | 669, 334, 355 |

At 275,000 the leader took 3.31, 2.95 and 3.08 cores with 0.10, and 3.15, 2.94 and 2.99 now. The other nodes took 2.4 to 3.1 with either.
The 99.9th percentile of reads is worse too: 22.6, 6.8 and 8.3 on `hot`, against 5.3, 6.2 and 5.9; and 2.5, 2.3 and 15.3 on `steady`, against 4.6, 2.2 and 2.3.

## Faults

These are of the second sitting, on 16 cores, while the noisy machines had the other 16. Each figure is the worse of two trials. No request failed.

```sh
perch bench --client in-order --max-clock-offset 1ms --reads 25000 --writes 25000 --keys 200000 --warm-up 5s --calm 2s \
  --trials 2 --workload hot --fault pause:responder:2s    # or pause:leader:2s
```

| frozen | build | others' reads, over `PING` | write stall | resume | local again |
|---|---|---|---|---|---|
| a voter | 0.10 | 287, 304, 280 | 619, 632, 608 | 537, 555, 530 | 1,020, 1,013, 1,015 |
| | 0.11 | 2.38, 4.05, 1.96 | 427, 432, 427 | 415, 421, 419 | 912, 913, 914 |
| the leader | 0.10 | 199, 220, 196 | 677, 674, 680 | 589, 586, 595 | 1,012, 1,011, 1,011 |
| | 0.11 | 7.41, 13.9, 7.51 | 673, 679, 679 | 593, 590, 595 | 1,215, 819, 1,218 |

**Noisy machines** were emulated by a script outside this repository, which checks no answer. Five nodes took 100,000 `ONCE` writes and 100,000 reads a second, over links of 130 MB a second.
For 30% of 20 s, each node was in a spell of 0.2 to 1.5 s, in which it ran for 30% of each 12 ms. Each run drew its own noise.

| build | failed writes | write p99 | write stall | reads, over `PING` | lapses | ballots |
|---|---|---|---|---|---|---|
| 0.10 | 47%, 27%, 34% | failed | 2,099, 2,192, 2,096 | 275, 130, failed | 4, 3, 13 | 1, 1, 1 |
| 0.11 | 0, 0, 0 | 599, 1,002, 686 | 654, 1,049, 729 | 99, 38, 7.1 | 7, 0, 4 | 0, 0, 0 |

## Expiry

Two clusters of `perch dev` ran side by side on 16 cores each, under a small program outside this repository, which times from the moment of sending. Values had 100 bytes. No lease lapsed, and no request failed.

- **400,000 keys fell due in one millisecond,** while each node took 4,000 reads of them a second. None was read over 1 ms late or early. The worst node's p99 was 0.76, 1.22 and 1.04, beside a `PING` of 0.63, 0.84 and 0.96; another node had 0.96 beside 0.71. The slowest read took 12 ms. `INFO` counted no key 8 s later.
- **100,000 new keys a second with a TTL of 2 s** were carried for 24 s. The largest node had 1.5 to 1.6 GiB in memory after 8 s, and 1.8 after 16 and 24. Its folder grew from 1.0 to 1.7 GiB and had not levelled off. `INFO` counted about 230,000 keys at first, and 352,000, 580,000 and 349,000 at the end. So these runs do not show that it holds for ten minutes.

## The third sitting

The new build was **a64711d3e**, whose generator waits for its last writes. No answer was wrong, and no request failed. The host kept the new build's first turn waiting for 171 s of processor time.
Later fixes, such as the two arenas of malloc, are not measured. Latency had the second sitting's method, for 5 s, with the edges on the nodes' cores and 30% hits.

| case | build | reads | `PING` | over | writes |
|---|---|---|---|---|---|
| `sessions` | 0.10 | 302, 627, 320 | 1.02, 0.77, 0.83 | 301, 626, 320 | 307, 297, 297 |
| | 0.11 | 4.04v, 1.34, 1.31 | 3.92, 0.86, 0.81 | 0.73, 0.62, 0.51 | 295, 287, 285 |
| by an edge | 0.10 | 6.01, 2.11, 2.21 | 5.36, 1.92, 2.01 | 0.65, 0.26, 0.38 | 304, 299, 299 |
| | 0.11 | 3.89v, 2.21, 2.12 | 4.12, 1.98, 1.72 | 0.25, 0.38, 0.40 | 292, 288, 286 |
| on `rough` | 0.10 | 2.06, 1.49, 1.34 | 0.81, 1.07, 0.84 | 1.35, 0.54, 0.58 | 310, 308, 306 |
| | 0.11 | 2.85v, 1.23, 1.30 | 2.83, 0.71, 0.88 | 0.17, 0.56, 0.52 | 299, 292, 292 |

**Costs** were timed by scripts outside this repository, which drive one node and Valkey 9 in turn with `valkey-benchmark`, on the same cores. Their keys are uniform, and they check no answer. Valkey syncs each write where writes are timed.
Six sets ran side by side on five or six cores each, and shared one disk, for a second or two a case. So single cases are noisy. Only the pipelined rate ran alone.

| | 0.10 | 0.11 |
|---|---|---|
| Work per CPU-second over 69 cases, as a share of Valkey's: geometric mean | 0.436, 0.430, 0.426 | 0.463, 0.459, 0.456 |
| the worst case, which was a `SET` of 1 MB but once | 0.082, 0.094, 0.081 | 0.089, 0.080, 0.096 |
| cases under 0.3 | 24, 24, 22 | 22, 22, 24 |
| Reads per CPU-second on one core, likewise, with 2 million keys | 0.97, 0.90, 0.95 | 0.83, 0.88, 0.86 |
| of those, unpipelined, beside 10,000 writes a second | 0.73, 0.65, 0.65 | 0.66, 0.72, 0.56 |
| pipelined, beside those writes | 0.84, 0.76, 0.79 | 0.70, 0.67, 0.75 |
| Pipelined durable writes on four cores, thousands a second; median of three | 403, 457, 534 | 536, 503, 609 |
| Valkey's beside them | 304, 317, 472 | 426, 460, 453 |
| µs of CPU for each; median of three | 8.0, 7.1, 6.0 | 5.7, 6.0, 5.2 |
| µs for a `SET`, 64 in a packet, on three cores | 8.5, 7.4, 7.1 | 7.8, 5.7, 6.2 |
| The rate of 50 unpipelined writers, as a share of Valkey's | 0.60, 0.57, 0.84 | 0.93, 0.90, 0.80 |
| A miss at an edge's port, with its node: work as a share of Valkey's | 0.29, 0.42, 0.38 | 0.40, 0.44, 0.46 |
| µs for a hit at an edge's Unix socket | | 13.5, 9.8, 10.0 |
| Valkey's `GET` beside it, over TCP; over its Unix socket | | 14.5, 15.4, 13.0; 9.0, 8.7, 9.0 |
| µs for a miss there, with its node | | 22.9, 24.2, 18.9 |
| Valkey's beside it, likewise | | 12.3, 12.8, 12.2; 8.4, 8.5, 7.9 |
| Cores of an idle node of `perch dev`, with five on three cores | 0.157, 0.197, 0.183 | 0.222, 0.194, 0.194 |

So a pipelined `SET` no longer costs more than in 0.10. **Reads per CPU-second are about 9% fewer,** in every turn, which was not traced. The rate of writes rose, but so did Valkey's beside it, so the ratio shows no gain.

**etcd** ran in each turn, on six cores with its generator, which was 1.1 to 2.1 ms late. So all six of its runs are void, by far less than the difference.

    go run -C compare . --perch NODES --systems "perch etcd" --keys 20000 --reads 5000 --writes 125 --duration 6s --peak 0

| | reads | writes |
|---|---|---|
| 0.10 | 1.06, 1.36, 0.93 | 296, 297, 297 |
| 0.11 | 3.29v, 1.22, 1.16 | 290, 285, 284 |
| etcd | 482, 496, 488, 485, 484, 483 | 246, 248, 247, 244, 247, 243 |

## The page that this replaced

This was the manual's page until these runs. None of its figures is of the final code.

**Perch meets its targets for latency and takeovers at moderate load, but for some [known issues](../../README.md#known-issues). It misses most of those at full scale, and most of those against Valkey.** No run had a wrong answer.

Unless a row says otherwise, one 32-core AMD EPYC virtual machine ran five nodes, the emulated `kestrel` network and the load generator. Latencies are p99 in the worst region, in ms.
Most runs lasted under a minute, with one kind of client. A run is *void* if the generator was itself over 1 ms late, so its latencies prove nothing.
A star (\*) marks a figure from 918943ab, and a dagger (†) one from 6106633 or earlier. **The others are from the last commits before c38c3840, and were not measured again after the fixes since.**
Each link gives the commit, the method and the single runs. [Benchmarking](../../docs/benchmarking.md) defines the workloads, clients and geographies.

### Latency

```sh
perch bench --keys 200000 --duration 10s --warm-up 5s --reads 20000 --writes 2000 --client in-order --max-clock-offset 1ms
```

With clocks within 1 ms, the target for reads is `PING`'s p99 plus 1 ms, or plus 2 on `rough`.

| case | reads (target) | writes (target) | verdict |
|---|---|---|---|
| [`steady`](cost-of-the-fixes-to-c38c3840.md), worst of three runs\* | 0.68 (1.5) | 298 (300) | met; before c38c3840 also by `tagged` and `pool` clients |
| on `rough`\* | 0.67 (2.5) | 307 (335) | met |
| with clocks within 50 ms\* | 43 (50) | 280 (305) | met, but 4277865's reads were about 4 ms quicker |
| [on `rough`, 25,000 writes a second](release-figures.md), four cores a node | 1.37 (2.7) | 306 (335) | met |
| `hot` on `rough` | 1.51 (2.5) | 307 (335) | met |
| `steady` with 1% loss | 0.58 (1.5) | 299 (335); [326 in bursts](../transport-wiring.md)† | met |
| [`hot`, clocks within 50 ms](cost-of-the-fixes.md#after-the-third-batch-of-fixes)† | 51 (55) | 314 (320) | met |
| [`sessions`](../closed-time.md#beside-a24aee12): keys with TTLs, worst of three runs at 6bc52514 | 0.78 (1.7) | 299 (300) | met, also by `pool` clients |
| the same by way of an edge, at 42a2f00a | 1.23 (2.3) | 299 (300) | met in one run; two others were void |
| the same with clocks within 50 ms, at 42a2f00a | 46 (50) | 287 (305) | met in one run; two others were void |
| [Ten random geographies](../clock-witnesses.md#on-real-processes) | `PING` + 0.2 (+ 1) | floor + 64 (+ 80) | met in one turn; most runs of two others were void |
| [`regional`](../notices.md#on-real-processes), 25,000 writes a second† | void | global 282 (300); regional 219 (205) | **missed** in one region |
| [A leaderboard](../write-tails.md#the-leaderboard) of a million, 25,000 updates a second | 30, `PING` 9 (`PING` + 1) | 337 (300) | **missed**, on a busy host |

### Faults

| case | target | measured | verdict |
|---|---|---|---|
| [Another node freezes, dies or is cut off](../horizon-policy.md#on-real-processes), 25,000 writes a second, at d838136e: reads in other regions | `PING` + 5 | + 6 to 25, and + 16 to 58 if it led, on a noisy host | **missed** |
| the write stall then | write p99 + 30, and the [wait for its clock](../../docs/guarantees.md#what-cannot-be-noticed) | 339 to 393 with three nodes a region; 451 to 486 with one | that wait is about 50, or 170 |
| [30 nodes that each freeze once a minute](../horizon-policy.md#what-faults-cost) | write p99 320 | 326 to 384, with under 0.1% of reads slow; simulated | **missed** |
| [The leader freezes](cost-of-the-fixes-to-c38c3840.md), 25,000 writes a second\* | writes resume in 1 s | 738 ms, worst of nine | met |
| [The same on `rough`](runs-on-rough.md#takeovers)† | 1 s | 622 ms, worst of 24; [973](../transport-wiring.md#loss) in 20 others | met |
| [The leader freezes at 275,000](../write-tails.md#faults-at-the-full-rate) | 1 s | other regions stall for 740 ms | met |
| [The leader freezes while the cores are full](outside-check-16.md#what-failed), 22,000 to 31,000 writes a second | 1 s | up to 1.43 s | **missed** |
| Each node pauses for 150 ms, at 275,000 | no refusal | none | met |
| [The leader freezes in an overload](../takeovers-in-an-overload.md)† | 1 s | 949 ms, simulated | [**missed**](../../README.md#known-issues) on starved cores |
| [Ten minutes on `rough`](../paths.md)† | no takeover | none, simulated | met |
| [One sick node](../one-sick-node.md): other regions' reads of a busy key that take over 2 ms | under 5% | nearly all for half a second after a cut, and then about 2%; simulated | **missed** at a fault's start |
| [Three times the load that it can carry](../applier.md#overload-expiry-and-memory), three nodes of one core† | 90% of peak, leases kept | over 100%, but writes took 1 to 2 s | met |

### Writes

`internal/lab/cases/writes.sh` and `peak.sh` make these runs.

| case | target | measured | verdict |
|---|---|---|---|
| [150,000 `ONCE` writes a second](../applier.md#on-a-machine-of-32-processors), four cores a node, files in memory† | writes 310; reads `PING` + 1 | 305; 2.6, `PING` 2.3 | met |
| [275,000](release-figures.md#275000-once-writes-a-second), likewise | the same, for ten minutes | all carried for 15 s: 317; 8.2, `PING` 5.6 | **missed** |
| [275,000 with horizons](../heavy-writes.md), likewise | the same | all carried for 12 s: 307 and 312; `PING` + 7 and + 9.5 | **missed** |
| [The applier alone](../node-costs.md#together), under tokens | a million a second | 500,000 to 680,000 | **missed** |
| 275,000, five nodes on one disk† | the same | 17% refused | **missed** |
| Peak of plain writes, three nodes of eight cores† | 600,000 a second | 602,000 | met |

### Caches

`internal/lab/cases/caches.sh` makes these runs.

| case | target | measured | verdict |
|---|---|---|---|
| [`players`](../edge-costs.md#rates), beside 25,000 writes a second | 25 million keys a second | 20.2 million on a crowded host; [25.0 million](../cache.md#measurements)† | **not shown** on this code; void |
| `steady`, likewise | 3 million | 3.0 million, at 48% hits | rate met; void |
| A hit in the Go client† | 200 ns | `AppendGet` 160, `Get` 226 | **missed** by `Get` |
| [CPU for a hit at an edge's Unix socket](../edge-costs.md#copies-and-the-unix-socket), beside Valkey's `GET` over TCP | 0.5 | 0.85 to 0.9, where its port takes 1.3 to 1.7 | **missed** |
| for a miss, with its node | 1 | 1.8 to 2.4 | **missed** |
| [What the edge adds to a miss](../edge-costs.md#a-miss)† | 0.3 | 0.44 to 1.6 | **missed** |
| 1,000 caches at one node† | under one core | 0.5 to 1.2 | **unclear** |
| [Write p99 beside them](../edge-costs.md#caches-and-write-p99) | unchanged | unchanged in simulation | **not shown** on real processes |

### Data beyond memory

`internal/lab/cases/cold.sh` and `size.sh` make these runs, with the page cache bounded.

| case | target | measured | verdict |
|---|---|---|---|
| [`cold`](../cold-reads.md#what-it-costs-now), one node of eight cores, 50,000 reads and 25,000 writes a second† | `PING` + 2 | `PING` + 1.3 | met |
| [`cold`, five machines](proof-load.md), 100,000 reads a second | `PING` + 2 | + 1.1 to 1.7 in four regions, + 2.9 in one; two void | **missed** in one region |
| [`cold` with three shares](shares-growth.md#latency), nine nodes of 512 MiB on one machine, page cache not bounded | `PING` + 2 at a keeper or an edge, and + 3 elsewhere; writes + 10 | + 0.8 at a keeper (void), + 1.6 by an edge, + 3.9 elsewhere; writes + 0. With 256 MiB, + 4 to 7 (void). | **missed** elsewhere |
| [Keys on disks of 1 GiB, with four shares](shares-growth.md#growth) | 3.5 times | 3.48 times | **missed** |
| Writes on capped disks, with four shares of 600 MB | twice | 1.16 times | **missed** |
| Conditional writes to keys on disk, eight cores† | 100,000 a second | 84,000 | **missed** |

### Scale

| case | target | measured | verdict |
|---|---|---|---|
| [30 crowded machines of eight cores](where-the-time-goes.md#readers-of-eight-cores-and-the-full-size), 100,000 writes and a million `in-order` reads a second, at e3eac438 | reads `PING` + 2; writes 400; for 15 minutes | In one run of 40 s, no request failed. Reads `PING` + 3 in four regions, and + 158 in one; writes 397. | **missed** by reads; void |
| the same, with 275,000 writes | the same | 216,000 carried, and reads took seconds | **missed** |
| [The proof load](proof-load.md): 100 million keys, with memory for a quarter; ten nodes of eight cores, on crowded hosts | 275,000 writes and one region's 5 million reads a second, for 15 minutes | 170,000 writes for 25 s. For 15 minutes, 50,000 writes and 600,000 reads: 1,499 requests failed, and write p99 was 1,287. | **missed** |
| the same, with all keys in memory | the same | 100,000 writes and 5 million reads, for 40 s; write p99 1,008 | **missed** |
| [A frozen leader, a dead node, a cut region and a rebuild](proof-load.md#faults) | writes resume in 1 s, at the proof load | 758 ms, at 50,000 writes a second | **not run** at full load |
| [Data](ten-times-the-data.md)† | 10 billion keys (3.2 TB) on 30 servers | By arithmetic, compaction would limit a disk of 1 GB/s to 110,000 writes a second. | **not run** |
| [Client processes](../edge-costs.md#toward-200000-client-processes) | 200,000 | 9,900 connections at one edge† | **not run** |
| [200 million keys in memory](full-load.md), 15 machines of eight cores† | 2 million reads and 25,000 writes a second | carried for 15 minutes: reads 6.6, as `PING`; writes 291 | met; one region void |

### Beside other systems

**These systems were not all run in one sitting.** Each row is a comparison of its own, on equal cores, and an empty cell was not measured.

| | Perch | 4277865 | Valkey 9 | Kvrocks | etcd | the limit | target |
|---|---|---|---|---|---|---|---|
| [Five regions](release-figures.md): read p99 | 0.58 | 0.77 | | | 481† | | |
| the same on `rough` | 0.60 | 168 | | | | | |
| write p99 on `kestrel` | 297 | 298 | | | 243† | 265, if all regions read | |
| [One node of four cores](release-figures.md#one-node-beside-other-systems), in the one quiet turn of three, with Valkey syncing: read p99 | 0.55 | | 1.2 | 0.57 | 9.0 | | |
| its write p99 | 2.9 | | 1.2 | | 8.4 | | |
| its thousands of writes per CPU-second | 145 | | 491 | 51 | 12 | | |
| [One node](../read-latency.md): read p99 under 25,000 writes a second | 0.61 | | 0.52 | | | | within 1.5 times: met, but up to 2.0 on a crowded host |
| [Reads per CPU-second](../read-latency.md#reads-for-each-cpu-second), relative | 0.92 | | 1 | | | [1.9, for a server that does nothing](../read-cost.md#the-roofline) | 1.5: **missed** |
| [Durable writes a second](../node-costs.md#together), pipelined, on four cores, relative | 0.9 to 1.0 | | 1 | | | | 2: **missed** |
| [The same from 50 unpipelined writers](../log-syncs.md#figures) | 0.8 to 1.0 | | 1 | | | | 1: **missed** |
| [Work per CPU-second over 69 kinds of command](../node-costs.md#what-stands-in-the-way), geometric mean | 0.43; the worst 0.10 | | 1 | | | | 0.7: **missed** |
| [Reads beyond memory](../cold-reads.md#what-it-costs-now), relative | 0.96† | | | 1 | | | 1: **missed** |
| Conditional writes, likewise | 4.9† | | | 1 | | | 1: met |

etcd's figures and [the charts](charts) are from [earlier runs](baseline.md#beside-etcd-and-redis), at a quarter of the reads. `go run -C compare .` repeats those.

### Other targets

| case | target | measured | verdict |
|---|---|---|---|
| Sales of one item in five regions: `BenchmarkSale` in `internal/lab/compat`, one run on four busy cores | 2,000 a second | 2,190, with a p99 of 308 and none oversold | met |
| [A ban reaches subscribers](../notifications.md)† | 5,000 in each region, in 50 ms | 1,000 in 24 ms; the last 61 ms after the ban's reply | **not run** at full size |
| [400,000 keys fall due together](../closed-time.md#figures), three runs on four busy cores | all expire in 1 s | none was read after its time, and no lease lapsed; `EXPIRED` took 7 to 10 s | met for readers; **missed** for events |
| [A restore to just before a `FLUSHALL`](../scheduled-backups.md) | works | works | met |
