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
