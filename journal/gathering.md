# Gathering reports by region

## The problem
Every node reported to every other, at a fixed number of reports a second. So each peer got fewer as the cluster grew, and every write waited for the rarer reports. In the simulator write p99 passed 300 ms at about 70
nodes, and from 125 on the traffic between regions grew with the square ([many-nodes.md](runs/many-nodes.md)). We first left it so, for fear of putting a second party between a holder and its receipt.

## Options
| | why not |
|---|---|
| A voter passes its readers' whole reports on | No new kind of evidence, but each reader would get every node's report in every bundle: we reckoned 100 MB a second from each voter at 300 nodes. Not built. |
| Readers report only to voters, and go by their own voter's `Released` | Nothing new for safety, but each voter hears from every reader, and `Released` is a prefix, so narrow ranges would queue behind wide ones. Not built. |
| A voter leaves out of its debts the readers that it knows to have the write | The other voters owe those readers too, and R5 needs a majority. Not built. |
| **The region's feed lists its readers, and the lowest of their receipts** | Chosen. |

The list changes seldom, so a connection spells it out once. A node credits the number to the report that it already holds from each reader, if incarnation and ballot match. The rule of release did not change by a line, and the short
cut can fail without harm: readers still report to every voter on each beat. Three mutants remove its three guards, and each gives a stale read.

The lowest receipt is that of the slowest reader, which may not even respond for the key. So a speaker leaves out a reader that is silent, barred, far away or without a lease, and that one reports for itself.

## Measured
Simulated on `kestrel`, 2,000 writes a second, one seed: `go test ./internal/lab/sim -run ExperimentScale -experiments -v`.

| nodes | write p99, ms | before | reports and leases between regions, MB/s | before | messages a second from a reader | before | from the leader | before |
|---|---|---|---|---|---|---|---|---|
| 5 | 273 | 273 | 1.2 | 1.2 | | | 6,100 | 6,100 |
| 15, if it gathered | 277 | 278 | 2.3 | 3.4 | 1,000 | 2,700 | 10,500 | 8,900 |
| 30 | 277 | 284 | 3.2 | 6.9 | 1,000 | 2,800 | 15,800 | 12,400 |
| 100 | 280 | 312 | 7.7 | 27 | 1,450 | 3,100 | 40,000 | 30,000 |
| 300 | 291 | 323 | 27 | 206 | 2,100 | 7,600 | 90,000 | 81,000 |

The price is a busier speaker, and two more hops within a region. The simulator's hops take 0.1 ms, and at 15 nodes they already eat the gain; between virtual machines they take nearly 2. So gathering starts at 20 nodes.

On 30 virtual machines, in turn, write p99 was 320 / 286 / 287 ms with it and 289 / 298 / 289 without, which is no clear difference. Traffic between regions fell from 9.2 to 4.9 MB a second, and in one run the nodes answered 6% more reads.

**The next limit** is the speaker itself: it sends the log to each of its readers at every flush, and that is most of its 90,000 messages at 300 nodes. Readers feeding readers in a tree would lift it. That is not built.

## What a review found
No wrong answer in 2,400 seeds, but three ways to be slower than before. Each now has a test.

| | write p99 or delay | the mend |
|---|---|---|
| Voters allowed every far reader a beat more, so one that stayed 60 to 80 ms behind was never barred | 347 ms | Only a listed reader gets that allowance, and its speaker stops listing it. Now 278. |
| One slow link from a reader to its speaker held up every write | 322 ms | Such a reader is not gathered. Now 278. |
| Readers of different regions hear each other rarely, so reads were forwarded to a frozen one for longer | 612 ms at 60 nodes, against 240 | It also counts as silent once most voters say so. Now under 400 at 50 nodes. |

Left: with a speaker's outbound links 200 ms slow and regions without voters, one seed stalled for 499 ms, against 413 without gathering.
