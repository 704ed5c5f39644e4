# What the fixes cost in speed

580e070 and adb5d9d ran in turn, three times each, on an otherwise empty virtual machine with 32 AMD EPYC cores. adb5d9d has the fixes, but not all of the mends that their reviews led to.

    perch bench --max-clock-offset 1ms --client in-order --keys 200000 --reads 20000 --writes 2000 --duration 15s --workload W --warm-up 10s

`regional` warmed up for 20 s. Figures are the worst region's p99, in ms. A run in brackets is void, because the host made the generator over 1 ms late. No request failed, and no answer was wrong.

| | 580e070 | adb5d9d |
|---|---|---|
| `steady`, reads | 1.78, (6.34), 1.56 | 1.63, 2.06, 1.73 |
| `steady`, `PING` | 1.86, (6.06), 1.56 | 1.64, 2.11, 1.68 |
| `steady`, writes | 301, (308), 299 | 300, 301, 300 |
| `hot`, reads | 2.20, (5.05), 2.12 | 2.06, 2.22, 2.37 |
| `hot`, `PING` | 1.75, (4.83), 1.59 | 1.51, 1.74, 1.95 |
| `hot`, writes | 300, (305), 300 | 300, 300, 301 |
| `regional`, regional writes | 203, (204), 205 | (310), **301, 300** |
| the same, in the best region | 99, (100), 101 | (228), **222, 221** |
| `regional`, reads | 828, (784), 945 | (6.85), 1.78, 1.82 |

Reads follow `PING` as closely as before, and global writes have not changed. The median processor time of a whole run was 660 s before and 658 s after.

Regional writes pay for [the one order](../bugs/log-order-release.md). Narrowing their ranges would now gain nothing at this load, so the planner leaves them wide.
That is also why `regional`'s reads are quick: readers that move find that their region still responds for the keys.

## After the second batch of fixes

580e070 and a6923e8 ran in the same way. The last row is `perch bench --trials 3 --keys 100000 --reads 8000 --writes 1000 --fault pause:leader:3s`. No request failed, and no answer was wrong.

| | 580e070 | a6923e8 |
|---|---|---|
| `steady`, reads | (2.41), (2.87), 1.35 | 1.51, (3.46), 1.45 |
| `steady`, `PING` | (2.44), (2.78), 1.33 | 1.55, (3.54), 1.46 |
| `steady`, writes | (302), (302), 298 | 300, (304), 299 |
| `hot`, reads | (4.47), (3.29), 2.04 | 2.36, (7.01), 1.91 |
| `hot`, `PING` | (4.16), (2.86), 1.51 | 1.84, (6.45), 1.42 |
| `hot`, writes | (304), (303), 299 | 300, (311), 299 |
| the worst stall of writes when the leader pauses | 661, 643, 652 | 660, 645, 655 |

No change shows, though half of the runs are void. In the one pair on a quiet host, a whole run took 504 s of processor time before and 536 s after.
These runs hide distance from TCP, so they say nothing of [BBR on far lanes](../bugs/large-value-breaks-promise-5.md).

## After the third batch of fixes

580e070 and a5cb3f8 ran in the same way, for 12 s after a warm-up of 8 s, and also with `--max-clock-offset 50ms`. No request failed, and no answer was wrong.

| | 580e070 | a5cb3f8 |
|---|---|---|
| `steady`, reads | 1.44, 1.56, (2.46) | 1.54, 1.72, 1.47 |
| `steady`, `PING` | 1.47, 1.56, (2.46) | 1.56, 1.78, 1.49 |
| `steady`, writes | 299, 299, (301) | 299, 300, 300 |
| `hot`, reads | 2.16, 2.10, 2.35 | 2.35, 2.30, 2.15 |
| `hot`, `PING` | 1.70, 1.60, 1.89 | 1.89, 1.88, 1.65 |
| `hot`, writes | 300, 299, 300 | 301, 300, 300 |
| `steady`, clocks 50 ms apart, reads | 38.2, 37.5, 37.7 | 37.9, 38.7, 39.5 |
| the same, writes | 302, 302, 302 | 302, 302, 302 |
| `hot`, clocks 50 ms apart, reads | 51.1, 51.1, 51.3 | 51.2, 51.0, 51.1 |
| the same, writes | 313, 314, 314 | 314, 313, 313 |
| the worst stall of writes when the leader pauses | 664, 664, 666 | 655, 642, 653 |

Only `steady` reads with clocks 50 ms apart may be slower, by about 1 ms. The median processor time of a whole run was 801 s before and 812 s after, which is within the spread of the runs.

## With no write-ahead file reused

580e070 and a02926d ran in the same way on ext4, with clocks within 1 ms. `local` has no distance, so a sync's time shows most there. It ran for 8 s, after 3 s. No request failed, and no answer was wrong.

| | 580e070 | a02926d |
|---|---|---|
| `steady`, reads | 1.60, (2.94), 1.85 | 1.83, 2.08, (2.17) |
| `steady`, `PING` | 1.60, (3.02), 1.78 | 1.86, 2.10, (2.14) |
| `steady`, writes | 300, (302), 300 | 300, 300, (301) |
| the same with 25,000 writes a second | (301), (301), (305) | (300), (303), (301) |
| `local`, writes | 24.1, 10.1, 9.6 | 10.6, 11.3, (15.1) |
| the same, their median | 8.3, 7.2, 5.2 | 6.3, 6.6, (9.9) |

Reads still take what a `PING` does. Both were about 0.2 ms slower in the runs that count, which are too few to tell that from the host's noise. Ten of the 18 runs count.

## What was not measured

A time daemon on a quiet machine, the highest rate of writes, and the full size. Each bug's page has its other costs, such as those to availability.
