# Each key to one node of its region

## The problem

Clients took a region's nodes in turn, so every node kept the same hot keys, and more nodes gave no more memory.

## Which node

We chose rendezvous hashing on the nodes' names. All clients agree without talking, however they spell the addresses, and only a lost node's keys move. A hash modulo the number of nodes would move nearly all.
The price is that a batch becomes one packet for each node, where runs of 32 commands used to share one. That was not measured.

## Pipelines through the edge

Two nodes can answer two reads of one connection in the wrong order.

| option | verdict |
|---|---|
| Each reply states the span of slots for which it holds, and the edge checks their order | It needs no cache or clock. But the gate would have to know each key's last write, through snapshots and flushes: a new rule that answers rest on. Not built. |
| Each reply states only its node's applied slot | Neighbours often differ by a slot, so many reads would be sent twice. Not built. |
| **Borrow the keys from their own nodes, and answer from the [cache](cache.md) in turn** | Chosen. It needs no new rule. For keys that do not repeat, it is done only while nodes say that they have outgrown their memory. |

So without a cache or lending, and behind a write, a pipeline still goes to one node.

## Measured

Two nodes of 512 MiB in a region, 2.5 million keys, workload `cold`, 60,000 keys a second. Everything shared five busy cores. One run each, in this order:

| client | bytes that the nodes read for each key | edge's cores | median, ms |
|---|---|---|---|
| `in-order`, nodes in turn | 1,191 | | 0.48 |
| Go client, by key | 1,014 | | 0.38 |
| `in-order` by an edge without a cache | 1,051 | 0.54 | 0.58 |
| the same with 4 MiB of cache, by key | 883 | 0.84 | 1.77 |

This shows the cost, and **not the gain**. The runs of 45 s were too short to fill the nodes' memory, and the counts include compactions.
