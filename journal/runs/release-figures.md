# Figures for the release

One 32-core AMD EPYC virtual machine ran five nodes of four cores each, the emulator and the generator, with data in `/dev/shm`. Figures are p99 in ms in the worst region, one for each run. Each run had a new seed. No answer was wrong.

"Now" is e67e550 just before its last rebase, so later commits are not measured.

## Beside 4277865

```sh
BINARY=NODES DURATION=6 DEV='--max-clock-offset 1ms' TMPDIR=/dev/shm internal/lab/cases/writes.sh ./perch \
	--once=false --client in-order --keys 200000 --reads 20000 --writes 2000
```

The two ran in turn, under today's generator and emulator. The loader was built with `DisableOnce`, since 4277865 has no sessions. No run was void, but each measured only 6 s.

| case | reads now | reads, 4277865 | `PING` now | writes now | writes, 4277865 |
|---|---|---|---|---|---|
| `steady` on `kestrel` | 0.53, 0.58, 0.58 | 0.77, 0.73, 0.62 | 0.48, 0.48, 0.47 | 297, 296, 297 | 298, 298, 298 |
| on `rough` | 0.60, 0.58, 0.56 | 122, 168, 114 | 0.48, 0.51, 0.47 | 306, 307, 307 | 616, 558, 500 |
| on `rough`, 25,000 writes | 1.32, 1.37, 1.30 | 160, 138, 153 | 0.75, 0.75, 0.73 | 306, 306, 306 | 679, 672, 610 |
| `kestrel` with `--lose 1%` | 0.58, 0.56, 0.56 | 210, failed, 192 | 0.51, 0.46, 0.46 | 299, 298, 299 | 738, 618, 800 |
| `hot` on `rough` | 1.45, 1.51, 1.42 | 519, 217, 511 | 0.48, 0.55, 0.51 | 305, 307, 307 | 561, 517, 647 |
| `kestrel`, 50 ms clocks | **40.8, 41.2, 40.4** | 36.2, 36.5, 37.0 | 0.46, 0.49, 0.48 | 278, 278, 277 | 301, 301, 301 |
| `kestrel`, `tagged` | 0.67 | | 0.57 | 297 | |
| `kestrel`, `pool` | 0.73 | | 0.51 | 297 | |

- **With 50 ms clocks, which is the default, reads are 4 ms slower than in 4277865**, and writes 23 ms quicker. A node takes 0.65 to 0.79 cores, where it took 0.41 to 0.53. We suppose that the planner turns notices on, but did not check.
- On a clean `kestrel` a node takes 0.53 to 0.65 cores, where it took 0.43 to 0.52.
- Requests failed only in one run of 4277865: 3,344 of them. Its leader changed in five runs, and today's in none.
- The run with `edge` clients did not start, because our command lacked `--edges`.

## 275,000 `ONCE` writes a second

`BINARY=NODES DURATION=15 TMPDIR=/dev/shm internal/lab/cases/writes.sh ./perch --keys 2000000`

A star marks a void run, on a crowded host. The first four rows ran in turn, and the last in a later sitting. [The mend](../write-tails.md#the-thread-that-is-kept-for-reads) follows from them.

| nodes | reads | `PING` | writes |
|---|---|---|---|
| 63e7c3c | 7.3, 7.6, 258* | 4.5, 4.3, 258* | 314, 314, 194,043 requests failed* |
| f5d0ad1 | 11.6, 22*, 14* | 5.7, 9.4*, 9.3* | 330, 358*, 334* |
| without the extra processor | 12.2, 27*, 448* | 6.9, 21*, 189* | 330, 373*, 1,064* |
| without the kept thread too | 6.6, 22*, 20* | 3.5, 15*, 13* | 315, 371*, 353* |
| **now** | 8.2, 6.5, 6.4 | 5.6, 4.2, 3.9 | 315, 316, 317 |

No other run had a failure. **Both limits are still missed:** `PING` + 1 for reads, and 310 for writes.

## Not measured again

The comparisons with etcd, Valkey and Kvrocks, and their charts; the peaks; the caches and edges; the ban; takeovers; and a long run at 275,000.

## One node beside other systems
8f9406a and four other servers ran in turn on the same four cores, three times. The first turn had a quiet host. The others had a crowded one, and a star marks a void run. 4277865 was left out for lack of time.

    taskset -c 8-23 go run -C compare . one-node --cores 0-3 --keys 200000 --reads 20000 --writes 2000 \
        --steps 1 --duration 4s --peak 2s --systems "perch valkey valkey-aof kvrocks etcd"

| | Perch | Valkey, not saving | Valkey, syncing | Kvrocks, not syncing | etcd, by a gateway |
|---|---|---|---|---|---|
| read p99, ms | 0.55, 0.56, 3.6* | 0.54, 0.51, 4.8* | 1.2, 5.0*, 4.4* | 0.57, 4.6*, 2.6* | 9.0, 29*, 25* |
| write p99 | 2.9, 2.1, 6.9* | 0.57, 0.53, 5.1* | 1.2, 5.1*, 4.5* | it lacks `SET IFEQ` | 8.4, 28*, 24* |
| cores for that load | 1.00, 0.89, 0.96 | 0.25, 0.25, 0.27 | 0.35, 0.35, 0.34 | 0.46, 0.58, 0.59 | 2.5, 2.4, 2.5 |
| peak, thousand writes a second | 346, 442, 341 | 808, 702, 429 | 346, 231, 202 | 127, 109, 109 | 45, 30, 31 |
| thousand writes per CPU-second | 145, 177, 148 | 1,005, 984, 590 | 491, 355, 343 | 51, 35, 40 | 12, 9, 9 |

The peaks of reads are void. They reached only 15,000 to 30,000 packets a second, probably because two seconds are too few for the tool to find its rate.
At that rate and 16 reads a packet, a CPU-second gave Perch 263,000 to 329,000 reads, Valkey 346,000 to 545,000, and Kvrocks 97,000 to 146,000.
