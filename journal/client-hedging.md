# When the Go client hedges

The usual rule, to repeat a request that is slower than some percentile, suits Perch badly. A write takes 150 to 300 ms and a read of its key may
wait as long, while other reads take under a millisecond, and the client cannot tell which a read will be. A repeat would wait for the same write at the
other node. During a write stall, every write would be doubled.

So the client judges the node and not the request. A connection that has commands waiting and hears nothing sends a tagged `PING`, which a running node
answers at once. If that goes unanswered for `HedgeAfter` (20 ms) beyond the node's round trip, its waiting commands are also sent to another node, under
the same `ONCE` tokens, and new ones avoid it. A busy connection never sends that `PING`, and no command needs a timer.

That does not help with a node that is cut off from its peers. It answers `PING`, and kept writes for 3.5 s until it said `UNKNOWN`. Having the node give up sooner
would fail writes that a short break only delays. So once a command has waited 400 ms, the client asks its node every 100 ms whether it holds a lease. A node that waits out
a stall with the others does, and nothing is doubled. One that does not is hedged round, and avoided until it has a lease again.

A first version avoided a node for all commands after any refusal. But `TRYAGAIN` to a write would then send a region's reads across an ocean while its node could
still answer them, so refusals of reads and of writes are remembered apart.

The slowest of 16 clients' writes, on six real nodes in three regions 20 ms apart, in one run on a busy machine (`go test ./internal/lab/compat -run GoClient -v`).
A write to any key must wait for a stopped node's lease, whatever the client does.

| the client's node or region is | by `PING` alone | asking about the lease too |
|---|---|---|
| paused | 405 ms | 389 ms |
| killed | 380 ms | 393 ms |
| told to stop | 48 ms | 47 ms |
| cut off | 3,468 ms | 470 ms |
| deaf | 3,465 ms | 425 ms |

## A node that is still warming
At [full load](runs/full-load.md), a restarted node took its lease at once and its share of reads queued for its disk: a p99 of 1.8 s. Withholding the lease was not tried. Instead
the node says `perch_warming` and the client prefers its neighbours. With three nodes rebuilding and warming, reads in their regions stayed at `PING`'s latency.
