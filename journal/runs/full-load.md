# Full load

200 million keys, 2 million reads and 25,000 writes a second, on 15 virtual machines of 8 cores and 32 GiB: a voter and two readers in each of five sites, with the `kestrel` delays.
A further machine in each site ran the generator. The machines' speeds differ by up to two to one, and their traffic goes through tunnels that take two thirds of a core.

    perch bench --config F --keys 200000000 --load-only
    perch bench --config F --keys 200000000 --skip-load --reads 2000000 --writes 25000 --regions R --connections 2

## The third sitting
Commit 194cfde; the keys were loaded by d30d62a. Nodes had `--memory 29GiB` and the `tcp_wmem` of [import.md](../../docs/import.md). **The hosts were quiet**: over the long run no server lost more than 2% of its time.
That, and not only our changes, is why this sitting is so much better than the second. No request failed and no answer was wrong in any run. p99 in ms, as `use` / `usw` / `euw` / `sae` / `apn`:

| | reads | `PING` | writes |
|---|---|---|---|
| `steady`, 15 minutes | 6.59 / 6.47 / 5.24 / 4.96 / 6.62 | 6.61 / 6.41 / 5.22 / 4.97 / 6.63 | 178 / 208 / 254 / 291 / 291 |
| the first 40 s after loading (d30d62a) | 4.6 / 5.7 / 7.4 / 10.5 / 4.8 | 4.5 / 5.8 / 8.4 / 8.5 / 4.7 | 168 / 201 / 249 / **379** / 285 |
| 60% of the reads in `euw`, from two generators; three runs of 55 s | 4.9 / 5.7 / 6.4 / 3.6 / 3.8 | 5.1 / 5.9 / 6.3 / 3.7 / 3.9 | 172 / 202 / 251 / 286 / 287 |
| | 4.8 / 6.3 / 6.8 / 3.9 / 5.0 | 4.7 / 6.2 / 6.9 / 3.8 / 5.0 | 292 / **302 / 460 / 409 / 526** |
| | 5.3 / 5.4 / 7.1 / 3.6 / 4.5 | 5.2 / 5.4 / 7.1 / 3.6 / 4.5 | **332 / 345 / 409 / 461 / 356** |
| `hot`, three runs of 25 s (aims: 55 and 320) | 54.0 / **56.2** / 53.4 / 53.9 / 53.1 | 6.8 / 11.2 / 8.2 / 5.9 / 5.5 | 229 / 276 / 285 / 299 / 308 |
| | 54.3 / 53.6 / 51.8 / 53.5 / 52.8 | 7.4 / 7.3 / 4.8 / 5.5 / 4.8 | 230 / 264 / 268 / 296 / 307 |
| | **55.04** / 54.7 / 54.4 / **55.3** / 53.1 | 8.9 / 7.9 / 9.1 / 5.4 / 6.6 | 239 / 275 / 291 / 314 / 317 |

The long run is void in `apn`, whose generator was 1.19 ms late where 1 is allowed. Its p99.9 was at most 38 ms for reads, 36 for `PING` and 329 for writes. Each `hot` run is void in one or two regions, at up to 1.8 ms.

Two of the skewed runs each had a stall of 0.8 s, which is over 1% of so short a run. In both, `PING`s within `apn` took half a second or more, no lease lapsed, and the voters of `use` and `apn` found *each other* a second behind. So we suspect
the network in `apn`, but did not prove it. Such a stall would have fitted within the long run's 1%.

A node took 1.2 to 2.1 cores and 23.5 to 23.7 GiB; those in `euw` took 1.5 to 1.9 cores with 60% of the reads. The leader sent the other regions 13.1 MB a second in all, and each other node 0.25 to 0.52. In the long run there was no ballot and no lapse.

| a fault at full load, with `--resilient`; worst region | write stall, ms | read p99 over `PING`'s, at most |
|---|---|---|
| the leader paused for 5 s, three times | 760 / 747 / 737 | 0.4 ms |
| a responder paused for 5 s: two voters and a reader | 738 / 744 / 589 | 0.6 |
| a reader killed | 747 | 0.2 |
| a region killed | 727 | 0.5 |

| | |
|---|---|
| loading | 9 min 34 s; three nodes lost their leases 2, 3 and 9 times |
| a restart of all fifteen after `kill -9`, until ready | 3.8 to 7.5 s; all data was in memory after 90 to 162 s |

### A rebuild still costs writes their target
A voter and a reader were stopped and emptied together, early in a run of seven minutes at full load. Reads stayed at `PING`'s latency.

| | ready after | all in memory after | write p99 | worst stall |
|---|---|---|---|---|
| 194cfde | 166 and 163 s | 292 and 296 s | **343** | **1,069** |
| 915733b on those two: a rebuilt node sits out until its snapshot is in memory | 313 and 300 s | the same | **360** | 746 |

In the first run the voter took its lease as soon as it had caught up, while it was still filling its table. It then fell most of a second behind, and every write waited. A node with neighbours to stand in now waits until it is warm. That ended
the stall but **did not bring the p99 down**. In the second run the source of one snapshot lost its lease twice and later sat out for its freezes, and the generator in its site was 3.6 ms late, so a busy host may share the blame. The next thing to try is to have the source sit out too.

A node that has only restarted takes its lease at once, as it must answer within 10 s.

## The second sitting
Commit a888bf0; the keys were loaded by a2b9414 less a few commits. Nodes had `--memory 29GiB`, and the `tcp_wmem` of [import.md](../../docs/import.md) from a minute into the loading. Each figure is from one run.
**The hosts were busy**: over the long run the servers lost up to 19% of their time to them, and at moments 44%. Every run below is void in some region for a late generator, which in `use` was at times over a second late.
No answer was wrong in any run. p99 in ms, as `use` / `usw` / `euw` / `sae` / `apn`:

| | reads | `PING` | writes |
|---|---|---|---|
| `steady`, 15 minutes: 1.17 billion read requests, none failed | 1,100 / 28.2 / 9.2 / 13.6 / 12.6 | 1,096 / 28.0 / 9.3 / 13.6 / 12.5 | 1,263 / **475 / 414 / 528 / 555** |
| 40 s without `euw-1`, whose host was worst | 1,191 / 36.7 / 13.3 / 8.8 / 7.8 | 1,191 / 36.0 / 13.3 / 8.7 / 7.9 | 1,353 / 266 / 271 / **306 / 307** |
| 280 s, while three empty nodes rebuilt | 78 / 37 / 9.1 / 15.1 / 29.5 | 77 / 38 / 9.2 / 15.1 / 29.5 | 252 / 276 / 274 / **319 / 324** |
| the first 60 s after loading, amid compactions; 0.26% of reads in `euw` refused | 12 / 11 / **193** / 25 / 38 | 12 / 11 / 32 / 25 / 38 | **625 / 672 / 619 / 692 / 578** |
| `hot`, 25 s | 5,116 / 83 / 55 / 57 / 58 | 5,100 / 49 / 8.2 / 9.6 / 12.7 | 5,304 / 313 / 273 / 296 / 310 |
| 60% of the reads in `euw`, 25 s | 21 / 36 / 1,154 / 7.0 / 7.2 | 21 / 35 / 1,158 / 7.0 / 7.4 | 186 / 250 / 1,392 / 291 / 291 |

So the load is carried, and in the long run reads cost what a `PING` does. **Write p99 misses its 300 ms.** In the long run `euw-1` lost its lease ten times, and writes waited for it before each; the run without it suggests that this
was most of the miss. A responder that is late only now and then is readmitted too soon. In the last row one generator could not send 1.2 million reads a second, so **that case is not shown**.

A node took 1.3 to 2.3 cores and 23.1 to 23.9 GiB. The leader sent the other regions 14.5 MB a second in all, and each other node 0.25 to 0.5. There was no ballot.

| a fault at full load, with `--resilient`; worst region | write stall, ms | failed requests | read p99 over `PING`'s |
|---|---|---|---|
| the leader paused for 5 s | 777 | none | at most 1.9 ms |
| a responder paused for 5 s | 713 | none | 0.2 |
| a reader killed | 700 | none | 0.3 |
| a region killed | 722 | none | 0.6 |

| | |
|---|---|
| loading | 14 min 8 s, with three ballots and up to 20 lapses at a node |
| a restart of twelve nodes after `kill -9`, until ready | 3.1 to 3.4 s; all data was in memory after 151 to 197 s |
| an empty reader, until it held a lease | 4 min 32 s and 6 min, under two fifths of the load and then all of it |
| an empty voter | 12 min 49 s, on the worst host and from the farthest node |

### What it found
- **The tail and the long stall of the first sitting were TCP's**: see [tcp.md](../tcp.md).
- **The first try at loading took the cluster down.** The links to `apn` and `sae` could not keep up, so those nodes were barred. No write then waited for them, and the loader, which goes by latency, sped up and left
  them behind for good. They asked for snapshots, whose sources kept the log meanwhile, until one source's disk was full. With the six laggards stopped by us, that was the majority. A loader now waits for any running node that is far behind,
  and a source keeps no extra log on a nearly full disk.
- **The empty voter fetched from the farthest node**, which was the first that it heard, with two readers beside it. It now measures first (d1f006d; tested in the simulator only).

- **A responder that was often a little late set the tail of every write**, and readers that passed by a late voter tripled the load on its link. See [judging-peers.md](../judging-peers.md#a-noisy-host) for both.

## The first sitting
Commit 1f93716 loaded the keys and 7091115 ran the rest, with BBR between the nodes. No run was longer than three minutes. The hosts were quieter.
Worst region, in ms.

| | read p99 | `PING` p99 | write p99 | wrong answers |
|---|---|---|---|---|
| `steady`, 120 s | 5.27 | 5.30 | **539** (p50 280) | none |
| `steady`, 180 s, two nodes still filling their tables | 4.95; **1,805** in their region | 4.93; 1,808 | **598**; 2,094 | none |
| 60% of reads in `euw`, 40 s | 4.5; void in `euw`, at 51 | 4.4; 51 | **464** | none; `sae` and `apn` were not collected |
| `hot`, 40 s | **100** | 6.8 | **494** | **946,206**: see below |
| the leader paused for 5 s | 5.4 in the other regions | 5.5 | stall **1,640** | not collected |

A node took 1.0 to 2.0 cores and 22 to 23 GiB. The table held 200 million keys in 21.2 GB. The leader sent each other region 1.3 GB in about ten
minutes of mixed load, and readers sent next to nothing between regions.

| | |
|---|---|
| loading | 18 min 49 s (the aim is 15), with about 60 ballots |
| a restart of all nodes, until ready | 3.2 to 3.9 s; all data was in memory after 122 to 139 s |
| an empty node, until it held a lease | 104 s and 140 s, without load; a third had to wait for its peer to finish with another |

### What went wrong
**Stale reads under `hot`, because our promise about clocks was false.** We had set `max_clock_offset = "50ms"` without looking. Afterwards we measured
`apn-3` 68 ms ahead of `apn-1`. R9 permits wrong answers then, but no node had complained, although those two are 1 ms apart and could prove it: a node trusted its
clock unless a *majority* of voters could prove it wrong, and across an ocean 18 ms cannot be proved. Distrust costs only speed, so it needs no proof. A node now goes by its
estimate of each voter's clock (`strayFrom`). That is tested in the simulator; the run was not repeated.

**Three disks filled up during the loading.** Their state had 23 GB where the others had 17. They stopped cleanly and were rebuilt. The likely cause is trimmed stream records
waiting for compaction, which are now reclaimed sooner; that too has not been run at this size.
