# What writes cost the reads beside them

This follows [read-cost.md](read-cost.md), after batches and the applier. The targets are 1.5 times Valkey 9's reads from a CPU-second, and a read p99 within 1.5 times Valkey's under 25,000 writes a second.
**The first is still missed, at 0.92. The second is still not measured.**

No machine was quiet. The *busy* one had a load of 25 to 110 on 32 cores. The *second* ran only our measures, four side by side, but its processors waited for their host about as long as they ran.

## Where the time goes
Percent of a node on one core, with 5 million keys and 120 readers, on the busy machine. Four connections offer 10,000 writes a second, in packets of eight. The columns with writes include the first change below.

| | 1 a packet | 16 | 1, with writes | 16, with writes |
|---|---|---|---|---|
| sending, which on loopback includes the client's receiving | 68.5 | 45.5 | 48.4 | 32.9 |
| receiving, and `epoll` | 12.5 | 9.4 | 8.9 | 7.1 |
| the table | 4.4 | 16.7 | 2.4 | 11.9 |
| parsing | 1.6 | 8.8 | 1.3 | 6.4 |
| the command and its reply | 1.1 | 5.4 | 1.1 | 3.3 |
| the gate and the clock | 2.0 | 2.9 | 1.6 | 4.2 |
| the connection and the round, with the commands' statistics | 6.3 | 8.8 | 5.2 | 6.2 |
| the writers' connections | | | 5.1 | 4.2 |
| the loop, which also applies so few writes | 0.8 | 0.9 | 6.3 | 4.5 |
| writing and syncing the log | | | 7.9 | 7.3 |
| saving the state | | | 2.8 | 2.0 |
| Go's scheduler and monitor | 2.1 | 0.8 | 8.1 | 8.6 |
| garbage, scrubbing and the rest | 0.7 | 0.6 | 1.0 | 1.3 |
| µs for each read in that run | 9.2 | 1.03 | 19.3 | 1.22 |

The last row moves by half from run to run, and the shares by a few points.

**The roofline.** Sending and receiving are 81, 55, 57 and 40% of these columns, or 56% in the geometric mean. A node that did nothing else would score 0.92 / 0.56, about 1.65.
So 1.5 leaves a tenth of the sockets' time for the table, the parser and 10,000 durable writes a second. The table alone takes more. If writes cost Perch no more than Valkey, which saves none, the score would be about 1.1.

| ratio to Valkey, second machine, runs of 1 s on 3 million keys | 1 a packet | 16 | 1, with writes | 16, with writes | mean |
|---|---|---|---|---|---|
| f1472d7 | 0.92 | 1.39 | 0.74 | 0.81 | 0.93 |
| the same again | 0.95 | 1.27 | 0.79 | 0.74 | 0.92 |
| a slot only every 3 ms | 0.97 | 1.30 | 0.71 | 0.88 | 0.94 |
| time slices of 100 µs | 0.99 | 1.32 | 0.57 | 0.80 | 0.88 |
| no spare threads | 1.06 | 1.29 | 0.78 | 1.05 | 1.03 |

The measure's writers wait for their replies. Beside saturating reads Perch took 6,000 to 8,700 of the 10,000 writes a second, and Valkey all. So whatever slows writes raises the score, and a trial must count them.

## What gained
- **A worker takes a short pipeline of writes itself.** It used to take the first, and wake the connection's goroutine for the rest. Now a round's writes reach the loop together.
  In nine alternating runs, syncs fell from 751 a second to 357, for the same 6,400 writes. A read went from 1.83 µs to 1.73, which is within the noise.
  With 50 connections that only write, 16 a packet, it seems to cost 5 to 10% of the peak.
- **The loop no longer keeps a thread.** That helped while it ran every write ([write-path.md](write-path.md)). Now it sleeps between short rounds, and handing that thread a processor was 9% of a node at 25,000 writes a second.
  On four cores of the second machine, the peak of long pipelines went from 341,000 and 367,000 a second to 382,000 and 440,000. With 16 a packet it went from 163,000 and 180,000 to 177,000 and 220,000,
  and on the busy machine it won five pairs of six. Those are single nodes: we did not time five regions.

## What did not
- **Holding writes for a larger slot.** After the first change, waiting 3 ms took the syncs only from 357 to 314. Under `steady`, 1 ms saved a tenth of the CPU on the busy machine, and nothing on the second.
- **No spare threads.** It scores best, since the node then sleeps through each sync, and sleep is free. But on one core its reads wait meanwhile: the core was 15 to 19% idle with 120 clients queueing.
- **Giving up the processor before a sync** (`entersyscallblock`), without spare threads. The core stayed busy, but writes fell to 3,100 a second.

## The tail
`compare one-node` could not load any system but Perch: its gateway did not know the words that now follow `ONCE`. That is mended, and has a test.

With 100,000 reads and 25,000 writes a second on four cores of the second machine, read p99 was 23 ms beside Valkey's 29, and later 6.6 beside 8.6. The generator itself was 3 to 12 ms late, so these runs are void, and show only the host.
Perch used 1.1 to 1.2 cores, and Valkey 0.3. The same noise hid any effect of these, which are worth trying on a quiet machine: no spare threads, a slot each millisecond, short time slices,
compactions under `SCHED_IDLE` or `SCHED_BATCH`, and rarer collections. A collection came every 3.7 s and marked for 9 to 14 ms, so it can move only p99.9.

## Strings and keys beside Valkey
Perch's CPU time for a command over Valkey's, each on one core of the busy machine, in single runs. There are 16 connections, with 16 commands a packet, or one for the largest values. Valkey saves nothing, and Perch syncs.

| value | 64 bytes | 4 KiB | 256 KiB |
|---|---|---|---|
| `GET`, `MGET` | 0.8 | 1.5 to 1.9 | 2.2 to 2.7 |
| `EXISTS`, `TYPE`, `TTL`, `PEXPIRETIME` | 0.8 to 1.0 | 1.2 to 1.6 | 1.3 to 1.7 |
| `STRLEN`, `GETRANGE`, before | 0.7 to 0.8 | 2.5 to 3.1 | 8.7 to 9.0 |
| the same, now | | 1.1 to 1.4 | 1.5 to 1.6 |
| `SET`, `SETNX`, `GETSET`, `MSET`, `COPY` | 7 to 11 | 8 to 14 | 22 to 48 |
| `EXPIRE`, `PERSIST`, `GETEX`, `APPEND`, `SETRANGE` | 8 to 17 | 9 to 29 | 14 to 78 |
| `DEL`, `GETDEL` | 5 to 7 | 8 to 9 | 3 to 10 |
| `INCR`, `INCRBYFLOAT` | 5 to 7 | | |

`STRLEN` and `GETRANGE` copied the whole value, which was the worst gap among local reads. They now ask the table for a part. In the log, in transactions and in scripts they still read it all, since there the charge may decide the result.
The table also prefetches a large value's pieces, whose lookups were 6 to 9% of a `GET`. We could not see that gain through the noise.

Still open:
- A new deadline, or one more byte, saves a whole value again: 1 ms for 256 KiB. The deadline is in the value's record, so mending that changes the format.
- A large `GET` is copied three times before the kernel has it.
- A step of `SCAN` takes 0.6 ms to Valkey's 0.005, but gives 1,000 keys to its 10. `DBSIZE` takes 90 µs to Valkey's 4.
