# The main job on `rough`, beside 4277865

All runs were on a 32-core AMD EPYC virtual machine that ran nothing else, with the versions in turn, new seeds, and every answer checked. None was wrong, and no request failed.
Figures are p99 in the worst region, in ms, for each of three runs. A star marks a run that is void, because the host withheld processors and the generator was over 1 ms late.

```sh
perch dev --binary PERCH --geography G --max-clock-offset 1ms    # today's, since 4277865 cannot emulate packets
PERCH bench --config perch-dev/cluster.toml --workload W --client in-order --keys 200000 --reads 20000 --writes 2000 --warm-up 3s --duration 10s
```

| | | read | `PING` | write |
|---|---|---|---|---|
| `kestrel`, `steady` | 4277865 | 1.20, 1.40, 7.66* | 1.21, 1.38, 7.84* | 298, 299, 315* |
| | 23fe0e5 | 1.18, 1.59, 2.03 | 1.19, 1.58, 2.04 | 300, 300, **303** |
| `rough`, `steady` | 4277865 | 105, 104, 104 | 1.33, 2.34, 1.59 | 566, 621, 549 |
| | 23fe0e5 | 1.11, 1.31, 1.27 | 1.13, 1.32, 1.36 | 308, 308, 309 |
| `rough`, `hot` | 4277865 | 284, 470, 453* | 1.26, 1.58, 3.76* | 615, 532, 551* |
| | 23fe0e5 | 1.81, 4.96*, 2.97* | 1.33, 4.97*, 2.62* | 308, 314*, 312* |

On a clean network writes are 1 to 2 ms slower than they were, and at or just over their limit of 300.

At 25,000 writes a second on `rough`, for 12 s, eb26f9a had reads of 16.6*, 4.15 and 4.46, and writes of 371*, 310 and 309. It still had the threads below.
All three runs of 4277865 were void, with reads of 141 to 236 and writes of 567 to 710.

## Dedicated reading threads made reads slower
`PING` had become slower than at 4277865, and we first suspected the datagrams. It was [the worker that waits in the kernel](../read-cost.md#the-tail-under-writes).
These runs of 8 s are of 255ab88, with that worker and without.

| | read, with | without | write, without |
|---|---|---|---|
| `kestrel` | 2.26, 1.83, 1.82 | 1.67, 1.59, 1.53 | 301, 301, 300 |
| UDP blocked | 3.81, 2.97, 2.85 | 1.38, 1.48, 1.30 | 300, 300, 300 |
| 1% loss | 2.65, 2.33, 2.26 | 1.28, 1.39, 1.15 | 301, 301, 300 |

It had seemed to gain on three busy cores, in runs that were mostly void. It may still gain where compactions fill a node's cores, which we have not timed on an idle machine. Nor do we know why it loses here.
It is out of the tree, and 255ab88 has it.

## Takeovers
The same sitting paused the leader 24 times on `rough`, at 25,000 writes a second: 12 times with that worker and 12 without.
Writes resumed within 622 ms, the longest stall was 703 ms, and no request failed.

## After the applier, caches and the shorter nap
The same load for 8 s, with `perch bench` starting its own cluster, and the versions in turn. The host withheld processors from the middle of the fourth run on. No request failed, and no answer was wrong.

| | | read | `PING` | write |
|---|---|---|---|---|
| `kestrel`, `steady` | 754e7f0 | 1.53, 1.59, 7.93* | 1.55, 1.65, 7.76* | 300, 300, 322* |
| | f771b13 | 1.45, 1.62, 26.9* | 1.40, 1.63, 25.3* | 297, 298, 359* |
| `rough`, `steady` | 754e7f0 | 1.38, 1.42, 5.61* | 1.38, 1.36, 5.79* | 308, 308, 317* |
| | f771b13 | 1.18, 1.31, 11.2* | 1.20, 1.41, 11.5* | 306, 306, 336* |
| `rough`, `hot` | 754e7f0 | 1.98, 1.87, 38.5* | 1.49, 1.46, 34.1* | 308, 309, 387* |
| | f771b13 | 1.76, 1.79, 6.36* | 1.40, 1.37, 5.88* | 306, 306, 315* |
| `rough`, `steady`, 25,000 writes a second | 754e7f0 | 3.19*, 2.07, 475* | 3.22*, 2.14, 132* | 308*, 308, 948* |
| | f771b13 | 2.56*, 55.0*, 31.2* | 2.82*, 35.9*, 18.9* | 308*, 412*, 381* |

In the valid runs reads are no slower, and writes are 2 to 3 ms quicker. That puts a clean network back within its limit of 300.
