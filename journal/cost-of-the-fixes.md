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

Regional writes pay for [the one order](bug-log-order-release.md). Narrowing their ranges would now gain nothing at this load, so the planner leaves them wide.
That is also why `regional`'s reads are quick: readers that move find that their region still responds for the keys.

Not measured: clocks 50 ms apart, a time daemon on a quiet machine, the highest rate of writes, and the full size. Each bug's page has its other costs, such as those to availability.
