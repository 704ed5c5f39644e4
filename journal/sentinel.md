# Sentinel for stock clients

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
- node-redis subscribes to `switch-master` without its `+`, so it never hears of a new master. Redis follows that event with `+slave`, and so does Perch.
- node-redis listens to one sentinel. The page gives it a ping and a time-out, so that it leaves a frozen one. The price is that it then fails the reads that it had sent, about a second's worth.
