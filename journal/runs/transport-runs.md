# Runs on lossy and narrow links

The figures behind [the transport](../transport.md), from the work that ended in 4f822e3. Nodes used datagrams there, and `perch bench` had `--tls` and more faults. All are on `kestrel` with TLS, five nodes and 25,000 writes a second unless stated, and every answer was checked: none was wrong. Times are in ms.

## Loss, on five virtual machines
Each has 8 cores and runs a node and its region's generator, with packets of 1,500 bytes and clocks kept by chronyd. 500,000 keys, 200,000 reads a second, 25 s a run, three rounds in the order shown, at fec2951 (first round) and 2ceba83.

    perch bench --config F --keys 500000 --skip-load --reads 200000 --writes 25000 --regions R

**The hosts were starved**: in most runs some machine lost 1 to 2.8 of its 8 cores. The last column is an earlier round on quieter hosts, before late parity was mended.

| write p99, worst region | three rounds | aim | earlier |
|---|---|---|---|
| b12bfda, no loss | 291, 292, 311 | | 275 |
| no loss | 300, 301, 301 | | 296 |
| 0.01% | 313, 298, 295 | + 10 | 295 |
| 0.1% | **333, 318**, 310 | + 10 | 297 |
| 1% | 311, 298, 300 | + 30 | 293 |
| 1% in bursts | 315, 308, 308 | + 30 | 370 |
| `use` to `apn` dark for 50 ms in every 5 s | 344, 350, 337 | + 60 | 339 |
| 5% on all of `sae`'s links | 296, 298, 297 | 315 | 295 |

The runs at 0.1% miss their aim, and so does one at 0.01%. In the three worst `apn`'s machine lost over two cores, and `PING` there took 7 to 9 ms. The runs at 1% did better, so we put this down to the hosts.
No lease lapsed. Two runs of 21 had 87 and 202 writes refused, for [a reason that was then mended](../transport.md#what-the-protocol-lost); the rounds were not repeated after that.
Read p99 was within 0.9 of `PING`'s in every run, and `sae` kept its local reads at 5%. Contended reads were within 2 of `PING`, but for 53 in one run without loss, 10 and 84 in one at 1%, and 8 in a blackout.

| without loss | b12bfda | now |
|---|---|---|
| bytes between regions, MB/s | 18.2 to 18.5 | 26.9, 27.7, and **48.2** |
| cores, all five nodes | 5.1 to 5.3 | 5.6 to 5.9 |
| read p99.9 | 95 to 133 (earlier round) | 0.9 to 7 (earlier round) |

In the run with 48.2 MB/s the starved leader's own machine had dropped packets, so late parity was on. Writes are slower than b12bfda's by 10 to 20 because they now carry [stop times](../stop-times.md), which is what makes the reads quick.

## Loss, on one machine
e0b1605 in turn with b12bfda, three times, on 16 cores of an AMD EPYC for each cluster. Most runs are void, as the generator was 1 to 2 ms late.

    perch bench --tls --keys 200000 --reads 40000 --writes 25000 --client in-order --max-clock-offset 1ms --lose 0.1%

| | write p99 | read p99 (`PING` is 3.6 to 4.9) | MB/s | cores |
|---|---|---|---|---|
| b12bfda, no loss | 292, 315, 291 | over 1% failed | 20.6 | 6.9 to 7.3 |
| b12bfda, 0.1% | 720, 723, 723 | over 1% failed | 20 | |
| no loss | 304, 300, 300 | 5.1, 4.0, 4.0 | 30 | 7.1 to 7.4 |
| 0.01% | 303, 299, 299 | 4.5, 3.8, 3.9 | 30 | |
| 0.1% | 306, 303, 304 | **6.6, 5.5, 6.3** | 30 | |
| 1% | 333, 303, 317 | **12.7**, 4.8, **17.7** | 32 | |
| `--lose-bursts 1%` | 310, 312, 313 | 9.5, **17.7, 10.8** | 61 | |
| `--blackout use/apn` | 347, 346, 347 | 30, 37, 33 | 37 | |
| `--lose sae=5%` | 301, 300, 300 | 3.9, 4.1, 3.5 | 41 | |

No request failed and no lease lapsed. **Reads on shared connections miss their aims**: `PING` + 1 at 0.1%, by about 1 ms, and `PING` + 6 at 1%. A write whose packet is being repaired is released late, and
a read that waits for it holds up those behind it.

## Failures
| | trials | result |
|---|---|---|
| `perch leader move` to each other voter, five machines | 4 | stalls of 329 to 411; nothing refused |
| the same on one machine of 8 cores, `--fault move` | 6 | 355 to 450; with 50 ms clocks up to 473 |
| leader and first standby paused together, one machine | 10 | writes resumed after 714 to 885 |
| leader paused behind 1 MiB at 50 Mbit/s, 500 writes a second | 16 | 455 to 591; on `wide`, 509 to 738 |
| UDP blocked on all links in mid-run, `--fault blockudp` | 3 | a stall of up to 2,087; five lapses, and reads failed |

## A snapshot beside the log
`apn` is emptied, and fetches 6 million keys from `usw`, 100 ms away, whose machine is held to 200 Mbit/s. The other regions write 16,000 a second. These machines allow 4 MiB of socket buffer. In two earlier runs the fetcher had Linux's default of 208 KiB, and took 23 MB/s of an idle link and 21 beside the log.

| run | MB/s after 20 s, of the 22.6 left | what it added to write p99, worst region |
|---|---|---|
| 1 | 20.1 | nothing, but the control run was disturbed |
| 2 | 14.5, and 20.1 from 25 s | 16 |
| 3 | 19.7 | **36** |

## Links too narrow for the load
Three virtual machines of 8 cores, each with a whole cluster, and every link held to 15 Mbit/s (`--narrow 15Mbit`).

| | three machines |
|---|---|
| 25,000 writes a second are offered | 9,400 to 9,600 are taken, and the rest refused; no change of leader, lapse or failed read; read p99 61 to 116 |
| loading 400,000 keys | 14,000 to 16,000 a second; writes then have a p99 of 301 to 303 |
| narrowed for 6 s under that load, `--fault narrow:6s`, nine trials | no lapse or failed read; 34 reads in all were not local; writes stall for up to 2.1 s as the queue forms |

Once the links widened, no second stall followed. We did not time the return of p99 on real processes. On simulated time it is normal 3 s after the load falls.

## With UDP blocked
`--block-udp all`, on one machine. Write p99 was 300 to 310 in six runs that ended 22 s after the load began. It was 390 to 600 in nine that went on longer, against 291 to 315 for b12bfda.
So one event at about 23 s costs TCP a few hundred milliseconds. We guess a pause for the collector, whose backlog a shrunken window then takes round trips to clear. Fillers are not the cause: sparing busy lanes changed nothing.
With the leader paused, on a saturated machine of 8 cores, writes stalled for up to 917 and 1,045 ms in two runs, against 838 for b12bfda. **So the fallback is not as good as the first release was.**
