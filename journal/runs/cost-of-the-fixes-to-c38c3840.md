# What the fixes to c38c3840 cost in all

c38c3840 and 918943ab ran in turn, three times each, on an otherwise empty virtual machine with 32 AMD EPYC cores. Each release ran its own generator.

    perch bench --keys 200000 --duration 10s --warm-up 5s --reads 20000 --writes 2000 --client in-order --max-clock-offset 1ms

Each row changes that command as it says. Figures are the worst region's p99, in ms. No request failed.

| | c38c3840 | 918943ab |
|---|---|---|
| `steady`, reads | 0.81, 0.70, 0.71 | 0.68, 0.66, 0.68 |
| `steady`, writes | 300, 299, 298 | 297, 298, 298 |
| `--geography rough`, reads | 0.66, 0.66, 0.65 | 0.53, 0.64, 0.67 |
| the same, writes | 307, 307, 307 | 307, 306, 306 |
| `--client edge`, reads | 1.28, 1.23, 1.30 | 1.15, 1.19, 1.21 |
| the same, their p99.9 | 3.48, 2.44, 2.87 | 1.88, 4.54, 3.55 |
| the same, writes | 300, 299, 299 | 298, 299, 299 |
| `--max-clock-offset 50ms`, reads | 43.7, 43.4, 42.7 | 42.9, 43.3, 42.9 |
| the same, writes | 281, 281, 280 | 280, 280, 280 |
| `--workload hot`, reads | 1.66, 1.63, 1.67 | 1.63, 1.62, 1.49 |
| the same, writes | 298, 298, 299 | 298, 297, 297 |
| the worst stall of writes in three pauses of the leader | 751, 738, 739 | 733, 738, 734 |
| CPU seconds of all six | 1,363, 1,297, 1,313 | 1,284, 1,286, 1,284 |
| seconds that all six took | 150, 153, 149 | 154, 154, 151 |

The pauses were `perch bench --keys 100000 --reads 8000 --writes 25000 --trials 3 --fault pause:leader:3s`.

No cost shows in p99. The edge's p99.9 was worse in two turns of three, which is too few to tell from noise.
These runs do not measure the highest rate of writes, reads from disk, scripts, or keys that fall due. Each bug's page has its other costs.

## After the last fixes

The first three cases ran again in the same way. No request failed, and no answer was wrong. In the first turn of 83480cde the host withheld processors for 54 s in all, and in the others for under 6.

| | c38c3840 | 83480cde |
|---|---|---|
| `steady`, reads | 0.71, 0.73, 0.71 | 1.17, 0.76, 0.72 |
| `steady`, writes | 298, 298, 298 | 300, 299, 298 |
| `rough`, reads | 0.65, 0.66, 0.64 | 1.53, 0.76, 0.68 |
| the same, writes | 307, 308, 306 | 309, 308, 306 |
| by way of an edge, reads | 1.44, 1.41, 1.11 | 2.04, 1.24, 1.33 |
| the same, writes | 299, 299, 298 | 303, 299, 299 |
| CPU seconds of all three | 446, 433, 405 | 485, 444, 439 |

Reads at a node were slower in every turn, by 0.01 to 0.1 ms in the two quiet ones.
