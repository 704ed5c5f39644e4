# The baseline

**Commit 9b52fbe** is the first whole version: five regions, local reads, takeover, restarts, and a first form of stop times. It has no planner, and only the
string commands. Later versions are measured against it. Its data folders cannot be read by later commits.

## 39e7d73 beside the baseline
One 32-core AMD EPYC virtual machine that ran nothing else, with `kestrel`. The two commits ran alternately, three times each, and each used its own generator.
These are all the runs. None was void, no answer was wrong, and no request of a workload failed.

### Workloads
A new cluster for each run, with a million keys, 50,000 reads and 625 writes a second. Worst region, p99 in ms.

    perch dev [--max-clock-offset 1ms] &
    perch bench --config perch-dev/cluster.toml --workload W --duration 15s --warm-up 10s

| workload | | baseline | 39e7d73 |
|---|---|---|---|
| `steady` | reads | 1.11 / 1.05 / 1.16 | 1.00 / 1.08 / 1.02 |
| | `PING` | 1.09 / 1.04 / 1.16 | 1.00 / 1.06 / 0.99 |
| | writes | 279 / 276 / 276 | 276 / 276 / 276 |
| `hot` | reads | 49.3 / 49.3 / 49.1 | 48.9 / 49.2 / 49.3 |
| | uncontended reads | 1.37 / 1.33 / 1.31 | **3.70** / 1.28 / 1.23 |
| | `PING` | 1.22 / 1.18 / 1.16 | 1.11 / 1.13 / 1.06 |
| | writes | 309 / 309 / 309 | 310 / 310 / 309 |
| `hot`, clocks within 1 ms | reads | 1.25 / 1.31 / 1.26 | 1.14 / 1.16 / 1.24 |
| | `PING` | 1.13 / 1.19 / 1.14 | 0.98 / 1.02 / 1.12 |
| | writes | 294 / 295 / 294 | 295 / 295 / 295 |
| `regional` | reads | 1.12 / 1.06 / 1.14 | 0.99 / 1.08 / 1.11 |
| | `PING` | 1.08 / 1.01 / 1.11 | 0.94 / 1.04 / 1.07 |
| | all writes | 276 / 276 / 277 | 276 / 276 / 276 |
| | writes to a region's own prefix | 276 / 276 / 276 | 192 / 193 / 193 |
| | readers that moved are local after | 66 / 62 / 67 | **962 / 968 / 1,071** |

### Pauses
Worst region that was not paused, and worst of a run's four trials, in ms. The two faults ran at the same time, each on its own cluster and 16 of the cores.

    perch bench --fault F --trials 4 --keys 100000 --reads 8000 --writes 1000

| fault | | baseline | 39e7d73 |
|---|---|---|---|
| `pause:leader:5s` | write stall | 656 / 648 / 655 | 661 / 647 / 640 |
| | resume | 583 / 571 / 582 | 588 / 578 / 574 |
| | uncontended read p99 | 1.18 / 1.23 / 1.26 | 1.05 / 1.08 / 1.28 |
| | the woken node's reads are local after | 804 / 806 / 806 | 806 / 805 / 806 |
| `pause:responder:3s` | write stall | 706 / 705 / 704 | **717 / 715 / 724** |
| | resume | 583 / 575 / 567 | 583 / 582 / 595 |
| | uncontended read p99 | 1.29 / 1.42 / 1.38 | 1.17 / 1.19 / 1.38 |
| | the woken node's reads are local after | 904 / 905 / 905 | 905 / 906 / 906 |

No trial had a second stall or a failed write. In the other regions no lease lapsed, no read was forwarded, and no uncontended read failed.

### What changed
At this load, the one clear gain in latency is the planner's: 83 ms off writes that one region reads. Reads moved only as much as `PING` did. Over a whole round of the six tests,
generators included, the machine spent 1,746 to 1,843 CPU-seconds against the baseline's 1,953 to 1,970.

Three figures are worse. Readers that move wait a second for the planner to add their region, where the baseline had every region respond for everything. A paused responder stalls
writes 10 to 20 ms longer. And one `hot` run had uncontended reads at 3.70 ms, well above its `PING`. We have not looked for the cause of the last.

### The paused responder is no slower
A stall is shorter by however long before the pause the last renewal was sent, which is anything up to 50 ms. The worst of four trials rests on two of them, `sae` and `apn`. So the baseline's
706, 705 and 704 are too alike to be fair draws. Trials begin at fixed times after the cluster's start, and probably meet each commit's renewals at much the same point in every run.

We gave both generators a random wait of up to 455 ms, the period of the renewals' pattern, before each fault. That change was not kept. Stall with `sae` or `apn` paused, in ms: the mean of each of three runs.

| 2,000 reads and 1,000 writes a second, on two cores of a busy machine | such trials | baseline | 39e7d73 |
|---|---|---|---|
| as above, without the wait | 6 | 716 / 690 / 702 | **734 / 716 / 720** |
| with the wait | 18 | 694 / 708 / 712 | 707 / 707 / 715 |
| with the wait, 10,000 keys and pauses of 1 s | 24 | 722 / 707 / 701 | 711 / 708 / 708 |

With the wait, single trials take 678 to 738 ms, and the means over all of them are 708 and 709, each good to about 2.5 ms. Nine of the 18 runs were void for the generator's lateness: three of the baseline's and six of the other's.
The simulator, which draws the moment at random, gives 710 ms for the baseline and 711 for fc03199 as the worst of 40 trials. To compare stalls this closely takes dozens of trials.

## Earlier: 8ce8165 beside the baseline
All on `perch dev` with `kestrel`, a million keys and 50,000 reads a second, on virtual machines of 8 cores. Each row had one machine, on which the two commits ran alternately,
three times each. No run here was void, and no answer was wrong. Worst region, p99 in ms.

    perch dev &
    perch bench --config perch-dev/cluster.toml --workload W [--writes 5000] --duration 15s --warm-up 10s

| workload, writes a second | | baseline | 8ce8165 |
|---|---|---|---|
| `steady`, 625 | reads | 0.69 / 0.79 / 0.74 | 1.14 / 0.76 / 0.96 |
| | `PING` | 0.66 / 0.75 / 0.72 | 1.11 / 0.78 / 0.93 |
| | writes | 275 / 275 / 275 | 275 / 275 / 275 |
| `steady`, 5,000 | uncontended reads | 0.81 / 1.15 / 1.40 | 0.80 / 1.01 / 1.00 |
| | all reads | 38.7 / 19.9 / 20.1 | 20.0 / 20.2 / 20.4 |
| | writes | 278 / 276 / 276 | 275 / 276 / 275 |
| `hot`, 625 | reads | 49.1 / 49.3 / 49.2 | 49.0 / 49.3 / 49.3 |
| | writes | 308 / 309 / 309 | 310 / 309 / 310 |
| `hot`, 5,000 | reads | 51.2 / 51.3 / 51.3 | 51.1 / 51.1 / 51.2 |
| | writes | 309 / 309 / 310 | 310 / 310 / 310 |
| `hot`, 625, clocks within 1 ms | reads | 1.22 / 0.85 / 0.94 | 0.90 / 0.99 / 0.93 |
| | writes | 294 / 293 / 293 | 294 / 294 / 294 |
| `regional`, 625 | reads | 0.94 / 0.73 / 0.82 | 1.04 / 0.96 / 1.04 |
| | writes to a region's own prefix | 276 / 276 / 275 | 192 / 192 / 192 |

Uncontended reads cost what a `PING` does, in both. At ten reads to a write, the p99 of *all* reads is set by the read-backs, which are then 1.5% of requests: a write
acknowledged in `use` is not known to be released in `sae` for another 55 ms, and a read there must wait.

### The worse runs
The machine matters more than the commit. A slower machine of the same kind gave the baseline an uncontended p99 of 2.01 ms on `steady` at 5,000 writes. On a 32-core virtual machine, with the
emulated network inside the generator's process, five of six runs were void for the generator's lateness, at 2.26 to 2.42 ms with `PING` the same; the valid one gave 1.89 ms.
