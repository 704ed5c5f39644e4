# Who responds: everyone, the leader, or a plan

With every node a responder, each write waits for the farthest region, even a write to keys that only its own region reads.
[docs/roster.md](details/roster.md) says what the planner does about that. This is how it was chosen.

## The alternatives
Real processes on `kestrel`, leader in `use`, at commit 7a919f2:

```sh
perch bench --workload regional --keys 200000 --reads 20000 --writes 500 --warm-up 12s --duration 20s --dir DIR
perch roster pin "" '*' --config DIR/cluster.toml     # as soon as it has started, for all responders
perch roster pin "" use --config DIR/cluster.toml     # or for the leader only
```
Release in log order is `--serve-arg=--release-in-log-order`, which exists only at that commit. Each cell is the range of three runs' p99,
in ms. Two clusters at a time shared 32 cores, which made the generator about 1 ms late, so five of the six runs in the first two rows were void.
`PING` had a p99 of 1.6 to 3.5 ms. No answer was wrong and no request failed.

| | reads, worst region | writes that all read, worst region | regional writes: `use` | `usw` | `euw` | `sae` | `apn` |
|---|---|---|---|---|---|---|---|
| all responders | 1.9–3.0 | 278–281 | 161–164 | 193–196 | 238–240 | 277–281 | 278–281 |
| leader only | 160–162 | 195–198 | 93–96 | 158–161 | 157–161 | 195–199 | 173–178 |
| planned, released in log order | 1.7–2.0 | 278 | 159–160 | 191 | 236–237 | 276–277 | 276–277 |
| **planned, released by range** | 1.8–2.0 | 277–279 | 92–94 | 157 | 157 | 194–195 | 171–172 |
| floor | | 265 | 80 | 142 | 142 | 180 | 158 |

The plan has the reads of the first row and the regional writes of the second. **Released in log order, it gains nothing**: at 250 wide
writes a second, a narrow write always has one just ahead of it.

## Against the baseline
`perch bench --workload regional --keys 200000 --warm-up 10s --duration 24s`, alone on 32 cores, three runs each in turn, none void. The later commit
has other changes too.

| | read p99 | `PING` p99 | regional write p99: `use` | `usw` | `euw` | `sae` | `apn` | moved readers local after |
|---|---|---|---|---|---|---|---|---|
| 9b52fbe | 1.35–1.56 | 1.30–1.52 | 159 | 191–192 | 236–237 | 276–277 | 276–277 | |
| c345390 | 1.47–1.49 | 1.42–1.47 | 90–91 | 156 | 155–156 | 193–194 | 170–171 | 907–1,003 |

The move cost the new region 304 to 381 forwarded reads. In one longer run (`--duration 70s`), the leader's log shows the five prefixes narrowed in one plan,
the new region added, the old one dropped 30.0 s later, and no other change.

Other shapes of key, at c345390 with `--keys 100000 --reads 8000 --writes 200 --warm-up 12s --duration 18s`, three runs each, none void:

| | read p99 | regional write p99 over its floor, worst region |
|---|---|---|
| `--regional-prefix live.matchREGION` | 1.37–1.47 | 13–14 |
| `--regional-prefix REGION/ --regional-reads 0.0002` (hardly read) | 1.29–1.36 | 13–14 |

## Sampling
A read rolls a per-connection generator and compares that with one shared word. About 700 keys a second are copied, under a lock, whatever the rate.

| on a busy machine | |
|---|---|
| `BenchmarkNote`: all that sampling adds to a read, at 400,000 a second | 3.8–5.1 ns |
| `BenchmarkPacketOf16` without and with it, seven times in turn: median (range) | 3,221 ns (2,232–3,858) and 3,072 ns (2,293–3,558) |
| `BenchmarkContains`: the permit's check, with 1, 5 and 128 spans | 9–12, 14–23 and 48–49 ns |
| `BenchmarkPlan`: the leader's loop, twice a second, with a full window | 1.7–2.5 ms |

The first sampler allocated each key that it kept, which the read path's test for allocations caught. A plan took 4.7 to 6.2 ms, more than half of it in
sorting new samples into the window, until that was moved to their arrival.

## When is a prefix not read?
Each test below was switched off in turn, to see which workloads of `internal/policy/planner`'s tests then went wrong.

| test | without it |
|---|---|
| The prefix has a twentieth of the reads that its share of the writes would give it. | Regions are dropped from the cold tail of a Zipf distribution, even on `steady`. |
| It has an eighth of what the enclosing prefix would give it, and that is at least 12. | The gaps between a few scattered reads are taken for prefixes. |
| No samples count as three, until the window is full. | A prefix with 1.5% of a quiet region's reads is dropped, and added again. |
| The cluster has been read for 5 s. | A first load leaves the keys with one region, just before all start to read them. |
| A region that is added again is held for twice as long. | Bursts of reads, 42 s apart, keep finding their region dropped. With it, at most 6 of 16 do. |

A prefix was at first cut back to before any digits, so that keys which count up would not outgrow it. That made `app.v` of `app.v2`, and
would have taken in `app.v1`. Now only three digits or more are cut.

The first design kept any responder that added no latency. But a responder that freezes stalls writes, and when readers leave the region
that writes, the old responder would stay for ever. Each responding region now costs a write 1 ms.

## The leader's place
Floors for one region that does all the writing, under the leader that distance alone chooses (`use`) and under the best, in ms:

| writer | all respond | only the writer responds |
|---|---|---|
| `kestrel`, `usw` | 180 → 175 | 142 → 100 |
| `kestrel`, any other | at most 5 less | at most 8 less |
| `wide`, `aps` | 320 → 300 | 230 → 160 |
| `wide`, `syd` | 310 → 300 | 258 → 200 |

So traffic hardly matters while all respond, and matters much once ranges are narrow. The leader is now rated by the sampled writes; in the simulator the lone writer in
`aps` gets a p99 of 167 ms. The price is that a new leader has no samples: in that run, a move at 9 s put off the narrowing until 20 s.

With real processes on `steady` (`--keys 20000 --reads 8000 --writes 200 --warm-up 20s --duration 10s`), `perch leader move` put the leader in the worst region as the
load began. Two runs each, none void:

| | leader back in `use` after | write p99 | best floor | read p99 |
|---|---|---|---|---|
| `kestrel`, from `apn` | 10.1 s | 276 | 265 | 1.40–1.57 |
| `wide`, from `syd` | 10.2 s | 332 | 320 | 1.36–1.50 |
| `far`, where all places are alike | | 463 | 450 | 1.39–1.47 |

## In the simulator
Every random seed runs the planner, and a third of them with a policy so rash that it changes the roster many times in a few seconds.
4,000 seeds chose 18,341 planned changes and passed.

## Not tried
Handing the samples to the next leader. Rosters by hash or by suffix, which keys like `match:17:euw` would need.

## The cost of a set of responders

The cost of a set of responders is the time that the range's clients wait:

```
  Σ writes × (latency + 3 × its excess over the budget + 1 ms for each responding region)
+ Σ forwarded reads × round trip to the nearest responder × 4      (× 8 when weighing a drop)
```

The latency includes the usual wait for earlier writes. Drops that pay only together, such as one prefix for each region, are weighed together.

## A floor on the writes behind a drop

A user's new key `ban:3` went to Europe alone after under 20 writes and no reads. Four of Asia's first ten checks then took up to 380 ms. Sixteen samples were enough, and at a low rate every write is a sample.

A drop now needs 64 writes in the window, counted by weight, and the keys go back to every region below 8. Getting a region back takes four forwarded reads. At 250 ms and a weight of 4 those cost what 40 writes gain at 100 ms each.

| floor | outcome |
|---|---|
| 200 | `TestRegionAfterAShard` was still changing after 45 s: its 250 prefixes have 180 writes a window each. |
| 100 | Two drops came 0.5 and 1 s later in `TestNarrowWritesAreNearTheirFloor`, with the same roster in the end, and its seed 1 then failed. |
| 64 | Chosen. It is above that estimate, and both tests pass as they are. |

That failure was chance. Without any floor the test fails 5 of 16 seeds, and with 100 it fails 6. Its floors leave out stop times, which one read that meets a write turns on for a range, and notices. The test has [since been mended](runs/testing-the-log-on-disk.md#two-tests-that-passed-by-luck).
The floor does not help a wave of several bans a second that nobody abroad has read yet. Pin such a prefix.
