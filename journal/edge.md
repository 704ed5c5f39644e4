# The edge

## The problem

Clients of a frozen node waited until it woke, unless they used the Go client. Sentinel moves them after half a second at best, and stock clients then resend writes
that may have applied. `perch edge` puts the Go client beside any application.

It was first built as `perch proxy` (commit 4f822e3), on a branch that was never released. The first half of this page is from then, and says *proxy*.
The second half, from "The port", is what changed when it was brought back.

The difficulty is order. The Go client sends everything under `TAGGED`, which has none, and hedges each command by itself. A Redis connection promises that its commands
take effect in the order sent (R20).

## How a pipeline travels

| option | verdict |
|---|---|
| Every command under `TAGGED`, one at a time for each connection | Right, but a pipeline of 100 writes takes 30 s. Not built. |
| Each pipeline as one transaction under one token | It could be hedged whole. But the log would show an `EXEC` that nobody sent, a limit would undo all of it, and a steady stream of writes would wait for two round trips. Not built. |
| One upstream connection for each of the application's | Everything behaves as on a node, but nothing is batched, and a pool costs the nodes as many connections as before. |
| **Both ends of that: a lone command under `TAGGED`, and anything else on a line of its own** | Chosen. A pool never opens a line. A client that pipelines has its batches already. |

A line is never hedged. It moves as a whole, and its unanswered commands are sent again in order.

## What moving a line needed

**A refusal had to be final.** A node refuses the rest of a pipeline, but guesses where that ends, after 100 ms on a busy connection. If the node then froze with the refusal unsent, the
proxy would send the refused write elsewhere, after a later one had run. `CLIENT STRICT` makes the whole connection one pipeline.

**A read before a write cannot be sent again.** After `SET a 1`, `GET a`, `SET a 2`, a second `GET` may show 2.

| option | why not |
|---|---|
| Send no write until the reads before it are answered | A client that shares one connection would make three writes a second. |
| Give such reads tokens, and keep their replies | Every node would run them, and keep 20,000 replies a second for 160 s. |
| **Fail them, after waiting 1 s for their node** | Chosen. It costs only clients that mix reads and writes on a connection, whose reads take a write's time anyway. |

**`UNKNOWN` is not the end.** On a node, a write of unknown outcome cannot land after the next one on its connection. So the proxy keeps sending it ahead of the others.

**Nothing may be sent behind an unanswered `WATCH`.** We had not seen this. The simulated test found it in seed 1,113 of 3,000: a frozen node woke to `WATCH`, `SET`, `MULTI`, `EXEC`
after another had run the `SET`. So its watch began after that change, and its `EXEC` ran.

**The log could turn a write away, and leave its token unused.** It did so with `OOM`, and when the write's values had grown. The writes behind it ran, so a copy from another node came after them:
`SET k first`, `SET k last` left `first`, and both were acknowledged.

| option | verdict |
|---|---|
| The log refuses the rest of a strict connection | Every node would have to save each such connection, and learn when it has ended. |
| The proxy spends the tokens in doubt, and sends what had not run under new ones | Another round trip at each move, and the application's own tokens cannot be changed. |
| **A strict write is final: the first copy in the log uses the token** | Chosen. It costs one byte. Its origin judges the quota, where a refusal still takes the later writes along. |

The price is that a quota can be overdrawn by the writes in flight: at the most 65,536 tokens from each node, or about 5 MB.

**`UNKNOWN` could hide a refusal.** A write whose time ran out while it waited for admission was answered `UNKNOWN`, and its refusal came too late to stop the next. On a strict connection `UNKNOWN` now does.

**The replies to a transaction's replayed steps were ignored.** If the new node had no memory for one, the `EXEC` in doubt ended on its `EXECABORT`, and the old node's copy could run after later writes.
Such a refusal now moves the line, like any other.

Left at that time: nodes that disagreed about a user's rights could still reorder its writes.

`protocol/relay` has these rules, without goroutines. Its test plays them against an outline of a cluster, not against the real replicas, and mutants hold it to finding each.
That outline has no refusals in the log. `server/strict_test.go` plays those against the real state machine.

## What else was wrong

- An application's own `TAGGED` reads of large values shared the nodes' connections with every pool, and a pool's `GET` timed out behind them. They now have a Go client apart.
- A proxy with a certificate would listen on the network for nodes on loopback that have no users, and so serve anybody. Off loopback it now demands a login.
- The steps of open transactions were counted against `--buffers`, but never refused. Each connection could keep 8 MiB.
- Lines left a frozen node and never came back. A line that is idle now moves if its node has two more than another.
- The Go client hedged after 20 ms, which its probes could stretch to 35. It is now 12 ms, and a node that was silent is passed over until it says that it holds a lease.

## Measurements of the proxy

These are from a 32-core machine with a load average of 40 to 230. `perch verify --proxy` passed twice, once with `--tls`: 46 faults and 276,000 answers in all, a third of the clients by way of a proxy.

With three nodes a region, one of them was frozen for 3 s, in three trials each. This is the slowest read that met no write, in ms:

| geography, reads and writes a second | client | failed | in the frozen node's region | elsewhere |
|---|---|---|---|---|
| three regions 80 ms apart, 24,000 and 3,000 | Go client | 0 | 19, 19, 19 | 14, 11, 10 |
| the same | `in-order`, by the proxy | 0 | 38, 27, 38 | 26, 39, 36 |
| the same, 1,000 writes | `pool`, by the proxy | 0 | 38, 24, 26 | 35, 20, 28 |
| `kestrel`, 0.1% loss, 20,000 and 1,500; void | `in-order`, by the proxy | 0 | 43, 54, 49 | 55, 70, 91 |
| the same; void | `pool`, by the proxy | 0 | 49, 57, 104 | 71, 289, 385 |

    perch bench --readers 2 --max-clock-offset 1ms --fault pause:responder:3s --client in-order --proxy

The Go client's run on `kestrel` never began: the leader did not settle within two minutes, at a load average of over 150. Nothing was run at 25,000 writes a second.

**That the proxy adds at most 0.3 ms to read p99 is not shown**, and for pools it is doubtful. Every run was void, with the generator 4 to 6 ms late. One region of three nodes, 20,000 reads a second, in turn, in ms:

| client | median, direct | by the proxy | p99, direct | by the proxy |
|---|---|---|---|---|
| `in-order` | 0.25, 0.24, 0.28 | 0.36, 0.36, 0.36 | 6.4, 5.3, 5.3 | 6.7, 6.9, 6.8 |
| `pool` | 0.32, 0.23, 0.27 | 0.62, 0.54, 0.60 | 8.0, 5.1, 6.3 | 9.9, 8.2, 8.5 |

At load averages of over 110 the proxy added 2 to 65 ms to p99. A pool's read passes four goroutines of the proxy, and a line's only two. If a quiet machine confirms the gap, the
Go client's reader could write short replies itself, and the proxy could use package `poll`.

## The port

The code was read afresh as it was ported. Each of these has a test, and the first five have mutants.

**`NOPERM` reordered writes.** Each node has its own file of users. Node A forbids `SET k first` and runs `SET k last`, and its replies are lost. Node B allows the first, which then runs second.
The reverse goes wrong too: A has both and is frozen, B forbids the first and runs the second, and A wakes.

| option | verdict |
|---|---|
| A forbidden write goes through the log, to spend its token | A user who may only read could then fill the log. Not built. |
| **On a strict connection, a forbidden write or step refuses all later writes, and the relay keeps a write in doubt when a later node forbids it** | Chosen. The next write costs a new line. |

The price: if every node forbids a write, and its first node is lost just then, it stays in doubt. From feature level 2 it is [forfeited](bugs/long-outage-closes-an-edge-connection.md), and below that the connection is closed.

**A read with no write ahead of it could fail.** `GET a`, `SET b 1` to a node that froze trapped the read for 1 s, and then failed it. We had rejected "send no write until the reads before it are
answered" as a whole. But a node starts no write behind such a read anyway. So the relay now holds a write back in that case alone, which costs it one local round trip.
Reads *between* two writes of one connection still failed when their node was lost. See the counts below, and the last sections for the mend.

**Hanging up applied writes twice.** After 15 s of doubt the proxy closed the connection, with the newest writes still on their way. ioredis sends those again, and they get new tokens.
Now no new write is sent behind one that has been answered `UNKNOWN`. Such writes get `TRYAGAIN`, which is also more use to their caller.

**A token without a tick could outlive its memory.** The proxy freezes with `ONCE t INCR n` in its socket, and the application sends it elsewhere. Three minutes later the proxy passes its copy on,
and the node dates it by that arrival. The edge now dates its input as a node does (`poll.Date`), and states the tick that a node would have assumed.
That leaves the write 2 or 3 ticks to reach the log, so the edge asks for the tick each second, and not every 10 s. It also ended Unix sockets, which `poll` cannot date.
Left: an edge knows no tick until some login has succeeded. Such a write, in the same packet as the first `AUTH` since the edge started, gets `UNKNOWN too old`.

**A stop cut pipelines in two.** It now goes by [a node's rule](bugs/edge-restart-repeats-a-pipeline.md). A crash of the edge itself is still a crash of the server, as far as its clients know.

**Refusals had the words that make clients resend a pipeline.** A node avoids them for the libraries that it recognises. The edge avoids them for all: it has been retrying for 3.5 s by then.

**A login that the nodes had lost was never reported.** After a restart with a new password, the old connections failed for ever with `NOLEASE`. They are now closed, and the next `AUTH` says why.

**A blocking read survived only one lost node.** Its time began again at the first move alone, so a second fault, however much later, failed it. A test on a starved machine showed this.

**A script could pass for a refusal.** One that wrote and then returned `TRYAGAIN` made the edge say that neither it nor the writes behind it had an effect. Both had.
The state machine now puts `ERR the script replied:` before any such code, which also keeps a node's own promise about `TRYAGAIN`. Redis passes them on.

A wrong guess: that a watched transaction which outgrows its estimate keeps its reply, null, under its token. Today's code turned the error into null only afterwards, so a repeat got the error.

## Stock clients with default settings

`TestStockClientsWithDefaultSettingsByWayOfAnEdge`: six nodes in three regions 20 ms apart. One node of the clients' region is frozen, killed, stopped and cut off, and then both are frozen and killed.
Each client has eight callers that write and read, and a second client that reads one quiet key. This is the first run, without the cut, on three cores of a busy machine:

| client | writes | failed or wrong | slowest, ms | reads beside writes | failed | quiet reads | failed | slowest, ms |
|---|---|---|---|---|---|---|---|---|
| go-redis | 2,873 | 0 | 416 | 2,873 | 0 | 4,289 | 0 | 23 |
| redis-py | 2,640 | 0 | 418 | 2,640 | 0 | 3,977 | 0 | 40 |
| rueidis | 1,929 | 0 | 1,099 | 1,929 | 5 | 4,417 | 0 | 24 |
| ioredis | 1,830 | 0 | 1,095 | 1,830 | 1 | 3,652 | 0 | 24 |
| node-redis | 2,176 | 0 | 427 | 2,176 | 1 | 3,711 | 0 | 23 |

No read was stale. The failed ones were all between two writes of a shared connection, and the writes of 1.1 s waited with them. With the log made to forget tokens, each client saw 14 to 33 wrong writes.
In two runs with the cut, still no write or quiet read failed, but the slowest quiet reads took 147 to 190 ms. A node that is cut off answers `PING`, so it is left only once it has no lease.
That is about 150 writes a second for each client, far from a peak.

One run had more load, from a plain client: 20 connections with pipelines of 40 `INCR`, 110 with one each, and 10 that read a quiet key. The faults lasted 3 s each, and a frozen leader took the place of the cut.
In 47 s there were 718,844 writes and 109,121 reads. None failed, and every reply had the right count.

## What a read costs

One node, one edge and a generator, each on one core of a virtual machine with a load average of 44. `GET` of 100 bytes, for 2 s. A *pool* is 200 connections with one command each in flight,
and *shared* is 4 connections with up to 100. Reads for each CPU-second, with as many sent as are answered:

| | pool: edge | pool: node | shared: edge | shared: node |
|---|---|---|---|---|
| no edge | | 126,000 | | 3,400,000 |
| the proxy | 39,000 | 92,000 | 630,000 | 1,500,000 |
| ported, with a goroutine reading each connection | 41,000 | 107,000 | 720,000 | 1,700,000 |
| that, and the Go client's reader writes lone replies itself | 41,000 | 112,000 | 790,000 | 1,600,000 |
| **ported, and `poll`'s workers read the connections** | **67,000** | **518,000** | 660,000 | 1,500,000 |
| both | 73,000 | 596,000 | 640,000 | 1,500,000 |

The worst gap was the pool's. The proxy woke its writer for every command, so it shared few packets, and saved the node nothing. Now a round of `poll` leaves in one packet.
With both changes, 73% of the edge's time was in the kernel, and 56% in the one `send` for each reply. That `send` and its `recv` are the limit, at about 110,000 reads a CPU-second here.

The journal's other idea, that the reader write replies itself, is in commit feaefd6 and was taken out again. With two cores it was slower (51,000 and 55,000 against 62,000 and 59,000), and it left the median as it was.

The shared figures vary by a third between runs. That hid any gain from a ballast of 32 MiB (not kept), and from reading the clock once a packet (kept: it was 9% of the profile).
A fifth of that profile is allocation, and a tenth the collector.

Latency at 20,000 reads a second, at feaefd6, in µs. Each cell has the range over five or more runs:

| | median, direct | by the edge | p99, direct | by the edge |
|---|---|---|---|---|
| pool | 48-104 | 186-218 | 1,400-4,400 | 3,200-4,600 |
| shared | 46-216 | 115-368 | 170-7,600 | 730-5,100 |

**That the edge adds at most 0.3 ms to read p99 is not shown.** The machine's own stalls set p99, with or without it. The edge adds about 0.14 ms to a pool's median, and 0.07 to a shared connection's.
As a guide to a quiet machine, we cut each run into stretches of 1,000 reads, and took p99 in the quietest tenth of them. At best that was 158 direct and 434 by the edge for a pool (322 with a second core),
and 128 against 236 for shared connections. This leaves out the edge's own rare stalls too.

## Reads between writes

We had rejected tokens for such reads, because their replies would be kept for 160 s. With [sessions](sessions.md) they are kept for a round trip. And a node already sent exactly these reads through the log.

| option | verdict |
|---|---|
| Read again, and prove that the keys have not changed since the next write | It still fails for `GET a`, `SET a`. Not built. |
| Number every read that has a write ahead | Most have none behind, and are local today. Not built. |
| **Hold such a read at the edge, and number it only if a write follows** | Chosen. Every node now runs it, where only its origin did. A read with no write behind it pays one more trip within the region. |

Left: scans and reads of the log are not kept, nor is a read under the application's own token. A node's counters take a kept read for a write.

`CLIENT` and `HELLO` now work inside `MULTI`, and the relay runs in the simulator against real replicas. It has no transactions there.

## A line that never settled

We ran the stock clients' test with 32 more connections on the edge, which alternate `INCR` and `GET`, 10,000 of each a second. Six nodes, the edge and all clients shared three cores. Each row is one run.

| | of about 700,000 commands, failed | wrong |
|---|---|---|
| before reads were kept | 31,088 | 0 |
| with kept reads, and without the two Node.js clients | 0 | 0 |
| with them, on a later commit | 363,688, and then the edge hung up; 197 writes of the stock clients failed too | 0 |
| the same, with four busy processes on those cores for 10 s | 352,548 | 0 |
| that again, with the mend | 0, and none of the five stock clients' | 0 |

The collapse began before any fault. A starved node seems silent, so lines left it within milliseconds. Each move put up to 2,000 commands into the log again, which starved the next node. The wait for trapped reads had been damping that.
A line with 64 writes or more now waits 16 ms for each 64, up to 200 ms, and twice as long after each move that brought no answer.

In the last run the slowest quiet reads took 104 to 129 ms, and 597 for redis-py. That run has a cut and starved cores, so **the limit of 50 ms at a peak is not shown.**
