# The proof load

The proof load is 275,000 `ONCE` writes a second, and one region's 5 million reads a second, on at least 100 million keys. Each region's memory, page cache included, is a quarter of the data.

## On one machine
One node of 6106633 had 100 million keys, `--memory 2GiB`, and its files in the page cache. The machine was busy. 300,000 reads and 140,000 writes a second took 4.6 cores over four connections.
Over one connection a third of them failed, since that connection's goroutine also read the files.

So one node at the full rates needs about eight cores, and five regions cannot share 32 with their load generators. The machine's one disk gives 80,000 to 90,000 random reads a second, which is also too few for five nodes.

## The questions for separate machines
1. With a disk and eight cores each, do five nodes carry all the writes on 100 million keys in a quarter of the memory, with default settings of the network? How many reads does a node then have room for? Does the workload `cold` hold once the disk is not shared?
   The smallest cluster for this is five nodes, and a generator in each region.
2. Does the whole proof load hold for 15 minutes, and through faults? That adds as many readers and generators to one region as the first answer calls for.

## Five machines, at f0b6026
Five nodes of eight cores had the round trips of `kestrel`, and a generator each. Traffic passed through a tunnel, which took half a core of each machine. Other tenants took up to 32% of a node's processor time.
Clocks were bound within 50 ms, and clients were `tagged`. Each row is one run of 20 to 40 s, in this order, and most generators were late. No answer was wrong.

Loading 101 million keys took 10 minutes, and lapsed leases. A node had `--memory 1792MiB` in a cgroup of 2,100 MiB.

| `steady`: writes offered | reads at each node | writes carried | cores of a node |
|---|---|---|---|
| 275,000 | 50,000; 200,000 in `euw` | 100,000 | 3.3 to 4.1 |
| 150,000 | 50,000 | 111,000; one node fell behind | 3.2 to 4.6 |
| 75,000 | 50,000; 100,000 in `euw` | 65,000, while that node caught up | 2.6 to 3.9 |

**So the first answer was no.** The same kind of machine had [carried 275,000](writes-on-separate-machines.md) with all keys in memory. The network was no longer the limit: links chose large datagrams by themselves, and lost almost nothing.

- The applier was the limit. Half of its time went to evicting a key from the table for each key written. It also waited for the table's locks while loaders evicted.
- The table had only 450 MB of the 1,792 MiB. Go's heap had 700 MB, which was its limit, and was collected three times a second.

The workload `cold` did hold. With 12 million keys, `--memory 512MiB` in a cgroup of 680 MiB, 100,000 reads and 25,000 writes a second, no request failed. Each node read its disk 22,000 times a second.

| p99 in ms | `use` | `usw` | `sae` | `apn` | `euw` |
|---|---|---|---|---|---|
| reads | 16.9 (void) | 11.8 | 10.5 (void) | 10.1 | 10.5 |
| `PING` | 14.0 | 10.7 | 9.2 | 8.9 | 8.8 |
| writes | 235 | 268 | 297 | 309 | 283 |

## Ten nodes, at 2558a95
`euw` got five readers beside its voter, and five generators of eight cores. Eviction had [left the applier](../hot-set.md). Other tenants took up to 60% of one node's time, and the tunnels took 60 to 90% of their one core.
Loading took nine minutes. After `kill -9` of all ten, each had its lease in 2.3 to 2.5 s. **No answer was wrong in any run.** Each generator checks only [what it can know alone](../details/benchmarks.md#one-generator-for-each-machine).

A profile named the full heap: 440 MB were buffers for parity, which large datagrams had made seven times as large. They were bounded before these runs.

    perch bench --config F --keys 112000000 --skip-load --once --connections 2 --regions R --reads … --writes …

Each row is one run, and nearly all are void for a late generator. The four other regions read 50,000 keys a second each. "A quarter" is for each *node*, so `euw` had six times the memory that the proof allows.

| memory | writes offered | carried | `euw`'s reads | read p99 over `PING`'s | write p99 | length |
|---|---|---|---|---|---|---|
| a quarter; one connection | 275,000 | **170,000** | 500,000, 2% failed | | | 25 s |
| a quarter; with retries | 100,000 | 98,000 | 1 million | up to 76 ms | 3.8 s or more | 25 s |
| a quarter | 150,000 | **102,000** | 250,000 | | | 22 s |
| all keys | 275,000 | **128,000** | 5 million | up to 2.0 in `euw`; failures in two others | | 25 s |
| all keys; TCP with 64 MiB buffers | 275,000 | **203,000** | 5 million | up to 5.5 | | 20 s |
| all keys | 100,000 | all | 5 million | up to 0.5 | 1,008 | 40 s |
| a quarter; with retries | 50,000 | all; 1,499 requests failed | 600,000 | up to 2.7 | 1,287 | **15 minutes** |

**The proof load is missed.** The long run had a fifth of its writes and an eighth of its reads. Even so, leases lapsed 24 times, 13 of them on the most crowded host. `PING`'s p99 was 14 to 68 ms.
A node's peak memory was 1,751 to 1,822 MiB, so some passed `--memory` by up to 2%.

No node used over 4.4 of its eight cores. The likeliest limit is now [the pacing of datagrams](lapses-beyond-memory.md), which takes a stalled tunnel for a full link. That TCP carried more fits this, but the hosts were also less crowded in that run. It was not mended.

### Faults
One run of 200 s had the long run's load. In turn, the leader froze for 5 s, a reader was killed and emptied, `sae` was cut off for 5 s, and the reader was started again.

| | |
|---|---|
| the longest write stall outside `sae`, over all four | 758 ms |
| failed requests outside `sae` | none |
| their read p99 over `PING`'s; write p99 | up to 0.9; 481 |
| the empty reader had its snapshot; its lease | after 77 s; 93 s |

After the takeover, leadership was handed on five more times within a minute. We did not look into why.

## Simulator seeds
`TestSeeds` passed 58,000 new seeds at 4f20573, from 130000001 on. The aim was 100,000 on the final code, and time ran out. Later commits change no code of the product that the simulator runs.
