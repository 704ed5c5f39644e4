# The proof load, on release 0.11

**The questions.** What is the highest load that 30 separate servers hold for 15 minutes, with 100 million keys in three shares and memory for a quarter of them? What do a frozen leader, a frozen reader, an emptied keeper and a cut region cost at that load?
And what do whole nodes with default settings carry, in turn with a24aee12? One machine has neither the cores nor the disks for 30 nodes at these rates.

**The proof load is missed, and no load was shown to hold for 15 minutes without a failed request.** No answer was wrong in any run. Each figure is from one run.

## The machines
Thirty servers of eight cores had the round trips of `kestrel`, 2 ms within a region, and clocks within about 2 ms. Each region had two nodes for each of three shares, and no whole node.
A node had `--memory 1792MiB`, in a control group of 2,100 MiB that bounded its page cache too. Nothing restarted a node that died.

The hosts were crowded. In the second long run, other tenants took 1.3 cores from the median server and 3.9 from the worst. Generators were late by 1 to 14 ms, so nearly every run is void, and `PING` through an edge took up to seconds.
Loading 100 million keys took 15 minutes, where [calmer hosts](where-the-time-goes.md#with-room-for-the-collector) took 7.

Clients were `in-order`, by way of one edge in each region, with 150,000 reads a second in all. The edges' sessions made each write run once. In the long runs, two Go clients added 200,000 reads a second in one region. The target's 5 million were not tried.

## Fifteen minutes

| writes offered a second | 100,000, at 7e24d570 | 50,000, at 6edab3c7 |
|---|---|---|
| failed writes; failed reads at edges | 36%; 35% | 0.59%; 0.44% |
| failed requests of the Go clients | a third | none |
| read p99 at edges: best; worst region | ∞ | 910; ∞ |
| `PING`'s p99 there | | 132; 1,438 |
| read p99 of the Go clients; their `PING`'s | ∞ | 80; 61 |
| write p50; p99, best region | 489; ∞ | 259; 2,028 |
| changes of leader | 13 | 2 |
| a node's memory, MiB, in those examined | rose to 1,923 and beyond | 1,689 to 1,753 |

**At 100,000, memory gave way.** The first 30 s at that rate had failed no request. But each node grew by about 15 MiB a minute outside Go's heap, which took its page cache. Leaders began to change after 4 minutes.
After 7 minutes the kernel ended the first node, and after 11 it had ended seven, three of them voters. The cluster then stood still.

The cause was glibc's arena for each thread. Any of some 35 threads may fill Pebble's cache, and each arena had come to keep 12 to 28 MiB. With two arenas, memory stayed level in the second run.
There was no time to repeat the first run, so it is not shown that 100,000 would now hold.

**The restart found a second fault.** Two candidates in turn were ended for memory, since [they hold every member's promise](../bugs/promises-carry-the-whole-tail.md). With the limit lifted, the cluster came back by itself. That bug is open.

**At 50,000, starved hosts are the likely cause.** Two keepers that lost nearly four cores each held no lease for minutes on end. The failures were not traced one by one. The Go clients, which also try other regions, had none.

## Faults, at 50,000 writes a second
Each run lasted 36 s, and followed the second long run.

| | failed requests | longest write stall | read p99, worst region; `PING`'s |
|---|---|---|---|
| The leader freezes for 5 s | none | 940 | 727; 114 |
| A reader freezes for 5 s | none | 586 | 310; 102 |
| A keeper is emptied | none | 509 | 557; 402 |
| A region is cut off for 10 s: three other regions | none | 772 | 208; 94 |
| the same, in that region | all, while it was cut off | 12,385 | ∞ |

The emptied keeper had its data after 52 s, and its lease 21 s later. It was still away when the last run began, so the fifth region's generator refused to start, and that run had four fifths of the load.

## The full rate
Go clients offered 275,000 `ONCE` writes a second for 20 s, with 550,000 reads. The cluster carried 85,000, under a third, and changed its leader twice. On calmer hosts the applier alone took [0.55 of its one core at 100,000](where-the-time-goes.md#with-room-for-the-collector).

## Whole nodes, beside a24aee12
The same machines ran each build once for 30 s, with default settings and 2 million keys. Clients were `in-order`, with no edge, and offered 100,000 `ONCE` writes and 250,000 reads a second.

| | a24aee12 | 6edab3c7 |
|---|---|---|
| writes carried | 76% | all |
| write p99, worst region | ∞ | 1,046 |
| failed reads | 724,866, in all regions | 30,276, in one region |
| read p99 in the four better regions; `PING`'s | 2,480 to ∞; 42 to 121 | 19 to 108; 18 to 64 |
| what the leader sent, MB a second | 220 | 132 |
| changes of leader | 1 | 0 |
