# 275,000 writes a second on separate machines

**The question.** On one machine of 32 cores, five regions get four cores each, and share one disk. There they carry 275,000 `ONCE` writes a second only with their data in memory-backed folders,
and miss the limits on reads and writes. On the shared disk they stall for 3 s. The target allows eight cores and a disk for each node, which one machine cannot give.

Do five such nodes carry that rate within the limits? And can a leader send over 1 Gbit/s as datagrams of 1,232 bytes through a network other than loopback?

**The smallest cluster that answers it** is five nodes of eight cores, and one generator of three cores in each region.

## The runs
The build was 43d3449, on virtual machines with AMD EPYC processors, with the round trips of `kestrel` and no jitter. Traffic between machines passed through a tunnel, which is one thread on each machine.
Some hosts were crowded: three of the nodes lost up to 25 to 50% of their processor time to other tenants. Clocks were bound within 50 ms. Each run was 25 s of `steady` under `ONCE`,
with 2 million keys, 100,000 reads a second and `tagged` clients. **Nearly every generator was late, so the latencies are void.** No answer was wrong.

| offered writes a second | path between regions | carried | failed | worst write p99 |
|---|---|---|---|---|
| 100,000 | datagrams | all | none | 635 ms |
| 275,000 | datagrams | 166,000 | 38% | |
| 275,000 | TCP, packets of 60,000 bytes, Linux's default send buffer of 4 MiB | 168,000 | nearly all in the two regions farthest from the leader | |
| 275,000 | the same, with `net.ipv4.tcp_wmem` up to 64 MiB | **all** | none | 340 ms |

In the last run a node took 2.1 to 2.5 cores. Read p99 was 3 to 9 ms over `PING`'s, which was itself 12 to 27 ms.

## What it showed
- Processors and disks are not the limit. Two and a half cores of the eight carry the target's writes.
- **Small datagrams are.** The leader's tunnel took 86 to 89% of its core at both rates, and at the higher one it lost up to 1.7% of the packets. A real network card would do better. But the target allows large packets, and the transport could not use them.
- Over TCP, 4 MiB in flight on a round trip of 175 ms is 24 MB a second, which is less than the log. Where UDP is blocked at such rates, the operator must raise that limit.

## Larger datagrams were considered, and not built
The simplest form lays several sealed packets end to end in one datagram, so that chunks and parity stay as they are. But one loss then takes most of a block, which parity cannot repair,
so it would suit only links that lose nothing. It would also need probes of the path's size, whose loss looks like an outage. A network card already gets runs of datagrams from the kernel in one piece,
so only tunnels like these would gain. Over them, TCP was the way to use large packets. [Another form was built later](../large-datagrams.md).
