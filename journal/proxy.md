# The proxy

## The problem

Clients of a frozen node waited until it woke, unless they used the Go client. Sentinel moves them after half a second at best, and stock clients then resend writes
that may have applied. `perch proxy` puts the Go client beside any application.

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

Left: nodes that disagree about a user's rights can still reorder its writes, as docs/clients.md says.

`protocol/relay` has these rules, without goroutines. Its test plays them against an outline of a cluster, not against the real replicas, and mutants hold it to finding each.
That outline has no refusals in the log. `server/strict_test.go` plays those against the real state machine.

## What else was wrong

- An application's own `TAGGED` reads of large values shared the nodes' connections with every pool, and a pool's `GET` timed out behind them. They now have a Go client apart.
- A proxy with a certificate would listen on the network for nodes on loopback that have no users, and so serve anybody. Off loopback it now demands a login.
- The steps of open transactions were counted against `--buffers`, but never refused. Each connection could keep 8 MiB.
- Lines left a frozen node and never came back. A line that is idle now moves if its node has two more than another.
- The Go client hedged after 20 ms, which its probes could stretch to 35. It is now 12 ms, and a node that was silent is passed over until it says that it holds a lease.

## Measurements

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
