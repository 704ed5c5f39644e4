# Sentinel for stock clients

The log has since come to [name the masters](naming-masters.md), and [connections end in another way](closing-a-connection.md). The claims and holds below are those of 4277865.

## The problem

A read behind a write on one connection must wait for it, whatever the server does. One ioredis connection with one write to ten reads
had a median read time of over 200 ms. Only clients that sent `TAGGED` escaped that, and no stock client does.

A trial with seven real clients and a stand-in server compared the two ways in which they can be made to read from "replicas".
In Sentinel mode, all six that have it kept reads apart, and the median fell to about 0.5 ms. In cluster mode all but one split or refused commands over
several keys, and merely answering `CLUSTER SLOTS` made rueidis panic on an `MGET`. So Perch speaks Sentinel.

The same trial showed the danger. go-redis and node-redis hang up as soon as they hear of a new master, and resend. Announcing a change with writes
in flight applied 40 to 51 of them twice. Replacing a frozen master after 300 ms applied up to 546 twice.

## Who decides that a region's master changes

| option | verdict |
|---|---|
| Each sentinel works it out from who is up. | Any sentinel could announce a move home while the stand-in still had writes in flight. Not built. |
| The log decides. | It needs a majority just when one may be missing, and adds a format to keep for ever, all for advice. Not built. |
| The master claims the region, and drops the claim when it has drained. | Chosen. The one node that knows when a move is safe makes it. |

Claims travel in a small message of their own, with each node's addresses. The survey would have done, but it does not reach the readers of other regions in a large cluster.
Nodes are ranked by the distances that they state themselves. With each node's own estimates, two could each defer to the other.

A master stays where it is within a region, although that makes the choice depend on history. Every move delays writes by about a second.

## Keeping plain clients out of it

The master is the ordinary client port, so a node cannot see which connections are a Sentinel client's. Three things narrow the harm:

- Nothing is held until some sentinel has been asked. Without this, every Ctrl-C of `perch dev`, and every test that stops a node, would take 7 s longer.
- A node that hands a region back holds only the connections that were opened while it stood in.
- Only a connection that names its region is ever closed on the client port. redis-py subscribes to nothing, so closing is the only way to bring it home. Closing
  every recent connection would have done that without a name, at the price of errors for plain clients.

Held writes are parked after they are read, not left in the socket. So their 4 s count from their arrival, and the end of the stream shows who has hung up, with
TLS too and without `POLLRDHUP`.

The trial held writes for 100 ms after an announcement. That was on one machine with no distance between sentinels, so here it is 400 ms and two round trips.

## What went wrong

- **node-redis failed reads at SIGTERM**: 46 and 103 in two runs, and one more run failed with its output lost, out of six. It destroys a replica's connection as soon as that is no longer listed.
  The trial missed this because its reads were never held. A fixed wait of 100 ms before the list is given was a wrong guess: with no stop times, a read waits for a write's whole trip. The wait
  is now the cluster's longest round trip and 200 ms, and applies only to a client that asks as node-redis does. A read that waits longer than that, as in a takeover, can still fail.
- That was only half of it. With no clock bound (`-clocks 0`), where reads are held longest, 2 of 6 runs still failed 18 and 84 reads. The home node's sentinel had just started,
  had never listed the stand-in, and so saw nothing to wait for. It now waits after its start too, and 12 of 12 runs failed no read.
- node-redis subscribes to `switch-master` without its `+`, so it never hears of a new master. Redis follows that event with `+slave`, and so does Perch.
- node-redis listens to one sentinel. The page gives it a ping and a time-out, so that it leaves a frozen one. The price is that it then fails the reads that it had sent, about a second's worth.

## Does each part matter?

Each was taken out in turn, and `TestStockClientsWithOneNodeInTheirRegion` failed each time. Its clients send 20 writes a second.

| without | what happened |
|---|---|
| the hold | node-redis had 1 write applied twice |
| dropping the held writes of a client that has hung up | node-redis had 3 |
| keeping a frozen master | node-redis had 24 |
| closing strays | the clients never all came home |

The simulator does not run any of this. No answer's correctness rests on it, and what it must get right is the behaviour of real clients.

## Measurements

`go test ./internal/lab/compat -run TestMeasureStockClients -measure 15s -v`, at 758fbab, on a shared 32-core machine. The clients were in `apn`, the farthest region of `perch dev`, with clocks within 1 ms.
Each sent 2,000 reads and 200 writes a second from one process (redis-py a quarter of that), and 2 to 3% of its reads were of keys being written. Read p99 and `PING` p99, in ms:

| run | load average | go-redis | rueidis | ioredis | node-redis | redis-py |
|---|---|---|---|---|---|---|
| 1 | 25 | 2.01, 1.99 | 2.28, 2.21 | 1.59, 1.53 | 3.12, 3.09 | 1.45, 1.63 |
| 2 | 17 | 0.77, 0.70 | 1.45, 1.42 | 0.74, 0.76 | 0.79, 0.77 | 1.23, 1.36 |
| 3 | 18 | 1.53, 1.19 | 1.96, 1.89 | 0.54, 0.54 | 0.54, 0.53 | **82.76, 11.86** |
| 4 | 21 | 0.57, 0.57 | 2.03, 1.84 | 2.39, 2.34 | 0.67, 0.65 | 1.14, 1.25 |
| 5, in `use` | 11 | 0.57, 0.57 | 0.44, 0.42 | 1.00, 0.99 | 1.96, 1.88 | 0.96, 1.08 |

In run 3, redis-py's `PING` and its median read were slow too, which suggests that its process was short of processor time. Nothing was recorded that would rule out
held reads. Runs 4 and 5 were made to find out, with the node's counters, and did not show it again: none of redis-py's reads was held.

Before every write to a range that is read had a stop time, the same load gave ioredis and node-redis a median read of 160 to 180 ms, on connections with no writes at all.
Sentinel removes the wait behind a client's own writes, and stop times the wait behind a held read. Both are needed.
With no bound on the clocks, node-redis's p99 under this load was about 110 ms.

The clients are the only load and all in one region, so the planner soon narrows their keys to it. Write p99 falls from about 280 ms to 170 as it does.
