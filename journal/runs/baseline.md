# The baseline

**Commit 9b52fbe** is the first whole version: five regions, local reads, takeover, restarts, and a first form of stop times. It has no planner, and only the
string commands. Later versions are measured against it. Its data folders cannot be read by later commits.

## The release beside the baseline
Commit 9b878b3, on one 32-core AMD EPYC virtual machine that ran nothing else, with `kestrel`. The two commits ran alternately, three times each, and each used its own generator.
These are all the runs. No answer was wrong, and no request of a workload failed. Two of the baseline's, in brackets, are void for the generator's lateness: in that round the machine waited
258 CPU-seconds for its host. It waited 151 in the release's third round, and under 30 in the others. The commands are in the next section. Worst region, in ms.

| | p99, or worst of four trials | baseline | 9b878b3 |
|---|---|---|---|
| `steady` | reads | (4.25) / 1.42 / 1.35 | 1.17 / 1.39 / 1.32 |
| | `PING` | (4.09) / 1.38 / 1.33 | 1.14 / 1.37 / 1.28 |
| | writes | (286) / 277 / 277 | **281 / 282 / 282** |
| `hot` | reads | (50.2) / 49.4 / 49.4 | 49.3 / 49.4 / 49.3 |
| | uncontended reads | (5.42) / 1.93 / 1.84 | 2.90 / 1.48 / 1.62 |
| | `PING` | (4.61) / 1.58 / 1.54 | 2.23 / 1.29 / 1.41 |
| | writes | (313) / 310 / 310 | **315 / 314 / 314** |
| `hot`, clocks within 1 ms | reads | 2.43 / 1.65 / 1.70 | 1.69 / 1.47 / 2.54 |
| | `PING` | 2.21 / 1.48 / 1.52 | 1.56 / 1.32 / 2.37 |
| | writes | 296 / 295 / 296 | **300 / 299 / 301** |
| `regional` | reads | 1.46 / 1.42 / 1.49 | 1.54 / 1.28 / **2.75** |
| | `PING` | 1.44 / 1.41 / 1.48 | 1.45 / 1.25 / 2.28 |
| | all writes | 277 / 278 / 277 | **281 / 281 / 282** |
| | writes to a region's own prefix | 277 / 278 / 277 | 204 / 204 / 205 |
| | readers that moved are local after | 78 / 83 / 86 | **893 / 987 / 1,302** |
| `pause:leader:5s` | write stall | 655 / 650 / 656 | 657 / 662 / 653 |
| | resume | 588 / 579 / 582 | 582 / 586 / 579 |
| | uncontended read p99 | 1.87 / 1.69 / 2.75 | 1.42 / 2.31 / **3.98** |
| `pause:responder:3s` | write stall | 718 / 720 / 711 | 725 / 715 / 716 |
| | resume | 581 / 601 / 573 | 599 / 596 / 593 |
| | uncontended read p99 | 1.85 / 1.82 / 2.62 | 1.49 / 2.37 / **4.17** |
| | CPU-seconds for a round | 2,088 / 2,155 / 2,118 | 1,436 / 1,460 / 1,497 |

Reads follow `PING`, and in the pauses they follow the generator's own lateness, which was 2.0 and 2.2 ms in the two worst. No trial had a second stall, a failed request or a forwarded read in the other regions.
The picture is that of 69c5cb4 below: the last fixes cost nothing that these runs can show.

## 69c5cb4 beside the baseline
The same kind of machine, and the same method. These are all the runs. None was void, no answer was wrong, and no request of a workload failed.

### Workloads
A new cluster for each run, with a million keys, 50,000 reads and 625 writes a second. Worst region, p99 in ms.

    perch dev [--max-clock-offset 1ms] &
    perch bench --config perch-dev/cluster.toml --workload W --duration 15s --warm-up 10s

| workload | | baseline | 69c5cb4 |
|---|---|---|---|
| `steady` | reads | 1.05 / 1.53 / 1.09 | 1.07 / 0.95 / 1.11 |
| | `PING` | 1.02 / 1.43 / 1.05 | 1.04 / 0.91 / 1.10 |
| | writes | 276 / 278 / 276 | **281 / 280 / 281** |
| `hot` | reads | 49.3 / 49.3 / 49.3 | 49.1 / 49.3 / 49.0 |
| | uncontended reads | 1.52 / 1.29 / 2.64 | 1.29 / 1.46 / 1.18 |
| | `PING` | 1.37 / 1.08 / 1.60 | 1.08 / 1.18 / 1.03 |
| | writes | 309 / 309 / 310 | **313 / 313 / 313** |
| `hot`, clocks within 1 ms | reads | 1.46 / 1.45 / 1.50 | 1.07 / 1.83 / 1.16 |
| | `PING` | 1.30 / 1.26 / 1.35 | 0.95 / 1.68 / 1.02 |
| | writes | 295 / 295 / 295 | **298 / 299 / 298** |
| `regional` | reads | 1.35 / 1.00 / 2.02 | 1.02 / 1.13 / 1.20 |
| | `PING` | 1.33 / 0.99 / 1.93 | 0.98 / 1.04 / 1.11 |
| | all writes | 277 / 276 / 279 | **280 / 281 / 281** |
| | writes to a region's own prefix | 277 / 276 / 280 | 203 / 204 / 203 |
| | readers that moved are local after | 76 / 59 / 86 | **1,066 / 1,172 / 1,067** |

### Pauses
Worst region that was not paused, and worst of a run's four trials, in ms. The two faults ran at the same time, each on its own cluster and 16 of the cores.

    perch bench --fault F --trials 4 --keys 100000 --reads 8000 --writes 1000

| fault | | baseline | 69c5cb4 |
|---|---|---|---|
| `pause:leader:5s` | write stall | 651 / 661 / 654 | 658 / 672 / 649 |
| | resume | 575 / 591 / 582 | 584 / 589 / 582 |
| | uncontended read p99 | 1.51 / 1.20 / 1.43 | 1.19 / 1.09 / 1.11 |
| | the woken node's reads are local after | 805 / 805 / 805 | **906** / 807 / **906** |
| `pause:responder:3s` | write stall | 707 / 699 / 717 | 710 / 712 / 709 |
| | resume | 572 / 571 / 592 | 595 / 569 / 588 |
| | uncontended read p99 | 1.52 / 1.35 / 1.57 | 1.16 / 1.16 / 1.16 |
| | the woken node's reads are local after | 906 / 906 / 805 | 906 / 906 / 910 |

No trial had a second stall or a failed write. In the other regions no lease lapsed, no read was forwarded, and no uncontended read failed.

### What changed
Two things are better. The planner takes about 75 ms off writes that one region reads. And over a whole round of the six tests, generators included, the machine spent 1,258 to 1,288 CPU-seconds
against the baseline's 1,884 to 2,057. Reads moved only as much as `PING` did.

Writes are 3 to 5 ms slower. That is the price of the loop's rarer rounds (6348d55, [client-edge.md](../client-edge.md)), and probably so are the 11 ms that writes to a region's own prefix have lost since 39e7d73.
Readers that move wait a second for the planner to add their region, where the baseline had every region respond for everything. In two trials of twelve, a woken leader's reads were local
one poll of 100 ms later than in any of the baseline's.

## Beside etcd and Redis
194cfde, on two machines of the same kind: runs 1 to 3 on one, and 4 to 6 on the other. [performance.md](earlier-figures.md#beside-etcd-and-redis) describes the set-up, and its charts show run 4.
Before each of the first three, the baseline's binary ran under the same generator (`--systems perch --perch`). No answer was wrong.

    go run -C compare . --keys 300000 --reads 5000 --duration 6s --peak 6s

The last four columns are thousand reads per CPU-second, on one core and on four. etcd's are by its own client.

| | run | read p99 | write p99 | peak, thousand a second | 16 a packet, one | four | one a packet, one | four |
|---|---|---|---|---|---|---|---|---|
| baseline | 1 | 0.80 | 275 | 1,702 | 579 | 571 | 55 | 61 |
| | 2 | 1.28 | 275 | 1,108 | 320 | 371 | 37 | 41 |
| | 3 | 0.94 | 276 | 1,617 | 519 | 534 | 56 | 59 |
| Perch | 1 | 0.81 | 281 | 1,711 | 852 | 656 | 69 | 67 |
| | 2 | 1.08 | 282 | 1,794 | 754 | 639 | 61 | 70 |
| | 3 | 0.96 | 281 | 1,499 | 554 | 550 | 54 | 51 |
| | 4 | 0.99 | 281 | 1,630 | 663 | 559 | 46 | 58 |
| | 5 | 1.03 | 281 | 1,710 | 676 | 664 | 63 | 63 |
| | 6 | 0.96 | 282 | 1,988 | 739 | 682 | 66 | 60 |
| Redis | 2 | 155 | 155 | 500 | 587 | 605 | 67 | 73 |
| | 3 | 155 | 155 | 420 | 505 | 477 | 68 | 71 |
| | 4 | 155 | 155 | 427 | 576 | 492 | 75 | 71 |
| | 5 | 155 | 155 | 472 | 589 | 559 | 68 | 75 |
| | 6 | 155 | 155 | 472 | 629 | 571 | 78 | 81 |
| etcd | 2, void | 482 | 243 | 29 | 16 | 9 | | |
| | 3, void | 481 | 244 | 29 | 15 | 9 | | |
| | 4 | 482 | 246 | 33 | 16 | 10 | | |
| | 5 | 478 | 242 | 34 | 18 | 11 | | |
| | 6 | 477 | 241 | 35 | 18 | 11 | | |

Run 1 ended when etcd's central member had not become the leader after a minute. Its logs were not kept, so we do not know why. The void runs had the generator 1.1 and 1.25 ms late. During the baseline's
second run the machine waited 35 CPU-seconds for its host, and at most 1.3 in any other.

### Before and after the rarer rounds
Three runs of each in turn on a quiet machine, with `--keys 300000 --duration 0s --peak 3500ms` and `--writes`. Earlier still, 9a1e8d4 did 0.88 to 1.55 times Redis's reads at 16 a packet and 125 writes a second, and 0.64 to 0.88 at one.

| times Redis's reads per CPU-second | writes a second | one core, before | 6348d55 | four cores, before | 6348d55 |
|---|---|---|---|---|---|
| 16 a packet | 125 | 1.13 / 1.28 / 1.30 | 1.28 / 1.22 / 1.03 | 1.00 / 1.08 / 1.04 | 1.14 / 1.09 / 0.95 |
| | 1,000 | 0.87 / 1.01 / 1.02 | 1.14 / 1.17 / 1.62 | 0.82 / 1.08 / 1.04 | 0.95 / 1.16 / 1.00 |
| | 8,000 | 0.86 / 0.89 / 0.73 | 0.85 / 0.83 / 0.99 | 0.60 / 0.65 / 0.63 | 0.71 / 0.67 / 0.73 |
| one a packet | 125 | 0.82 / 0.91 / 0.85 | 0.80 / 0.85 / 0.86 | 0.75 / 0.80 / 0.74 | 0.79 / 0.82 / 0.77 |
| | 1,000 | 0.67 / 0.69 / 0.68 | 0.76 / 0.81 / 0.71 | 0.68 / 0.69 / 0.80 | 0.78 / 0.97 / 0.77 |
| | 8,000 | 0.53 / 0.81 / 0.59 | 0.67 / 0.77 / 0.79 | 0.68 / 0.75 / 0.67 | 0.80 / 0.80 / 0.83 |

## Earlier commits beside the baseline
The same commands, three times each in turn: 39e7d73 on a machine as above, and 8ce8165 on machines of 8 cores. None was void, and no answer was wrong. Worst region, in ms.

| | baseline | 39e7d73 | baseline | 8ce8165 |
|---|---|---|---|---|
| `steady`, read p99 | 1.05 to 1.16 | 1.00 to 1.08 | 0.69 to 0.79 | 0.76 to 1.14 |
| write p99 | 276 to 279 | 276 | 275 | 275 |
| with 5,000 writes a second, uncontended read p99 | | | 0.81 to 1.40 | 0.80 to 1.01 |
| p99 of all reads | | | 19.9 to 38.7 | 20.0 to 20.4 |
| `hot`, read p99 | 49.1 to 49.3 | 48.9 to 49.3 | 49.1 to 49.3 | 49.0 to 49.3 |
| uncontended | 1.31 to 1.37 | 1.23 to **3.70** | | |
| write p99 | 309 | 309 to 310 | 308 to 309 | 309 to 310 |
| with 5,000 writes a second, read p99 | | | 51.2 to 51.3 | 51.1 to 51.2 |
| with clocks within 1 ms, read p99 | 1.25 to 1.31 | 1.14 to 1.24 | 0.85 to 1.22 | 0.90 to 0.99 |
| `regional`, write p99 to a region's own prefix | 276 | 192 to 193 | 275 to 276 | 192 |
| stall with the leader paused | 648 to 656 | 640 to 661 | | |
| with a responder paused | 704 to 706 | **715 to 724** | | |
| CPU-seconds for a round | 1,953 to 1,970 | 1,746 to 1,843 | | |

At ten reads to a write, the p99 of *all* reads is set by the read-backs, which are then 1.5% of requests: a write acknowledged in `use` is not known to be released in `sae` for another 55 ms, and a read there must wait.

The machine matters more than the commit. A slower one of 8 cores gave the baseline an uncontended p99 of 2.01 ms on `steady` at 5,000 writes. On one of 32, with the
emulated network inside the generator's process, five of six runs were void for the generator's lateness, at 2.26 to 2.42 ms with `PING` the same; the valid one gave 1.89 ms.

### The paused responder was no slower
A stall is shorter by however long before the pause the last renewal was sent, which is anything up to 50 ms. Trials begin at fixed times after the cluster's start, and probably meet each commit's
renewals at much the same point in every run. So we gave both generators a random wait of up to 455 ms before each fault, a change that was not kept, and ran 42 trials with `sae` or `apn` paused, on two cores of a busy machine.
Single trials took 678 to 738 ms, and the means were 708 for the baseline and 709 for 39e7d73, each good to about 2.5 ms. Half of the runs were void for the generator's lateness.
To compare stalls this closely takes dozens of trials.
