# Testing the edge's workers, the undo, and four failures of stock clients

A tester who wrote none of it attacked what the edge and the Go client gained after dd46bdd5. All runs were on four cores of a crowded machine.

## What broke

Four tests of `lab/compat` failed in one run of the CI, at a load of 240 on 32 cores. Three clusters lost their leases in the same instant, and had hardly any for 14 s.
One client got `too many reads are waiting for other nodes` for two minutes. **The first guess, a leaked count, was wrong.** A node that is cut off says that once its window is full. The question was why the client stayed there.

| find | on real processes | fix |
|---|---|---|
| A node is cut off just after its peers have lost their leases. It lists itself as a replica, for want of a better one, so go-redis keeps reading there. Every read fails until the cut heals. | 0.10, dd46bdd5 (one run of three) and the new code; neither of two runs after the fix | After 4 s without a permit, every connection to the replica port is a stray. |
| A master is cut off, and another voter freezes for 7 s. The majority then names the old master for a moment longer, after that has closed its writers' connections. redis-py connects, and every write fails until the cut heals. | the same three builds; not after the fix | The node sends its writers away every 4 s, and not just once. A plain client of such a node is disconnected as often. |
| [An `EXEC` that waits for another's watch uses up its pipeline's time](../bugs/contested-exec-uses-up-a-pipelines-time.md). | once; always on simulated time | Open. |
| `perch import --undo` takes back a client's removal, or its change of a list, that repeats the deploy's while the undo runs. It names nothing. | 312 and 480 of about 8,000 and 11,000 keys that were written meanwhile | The journal had this, and the manual now says so. |

The other three tests had a write applied twice, or `UNKNOWN` at an edge. We could not trace those to a change:

| trouble, with both builds on the same cores | dd46bdd5 | the new code |
|---|---|---|
| 28 busy loops, three runs of all three | pass | pass |
| The emulated network stands still now and then, two runs of the two that count repeats | pass | pass |
| Nodes and clients stand still too, for 0.6 s on average | go-redis 8 wrote twice in two runs of three | It did in one of two. Before the second fix, redis-py was stranded in two of three. |

The guarantees allow a repeat when a node or a resending client freezes. So **these tests can still fail on a machine that is starved enough.** The repeats by `go-redis-lossy` and the edge's `UNKNOWN` were not reproduced.

## What held

- **Requests that are used again.** A private build spoiled each one's memory in place of reusing it. It passed the edge's and the bubble's tests, and with the race detector two judged records of 640,000 commands under faults. In one, 25 of 47,511 replies took over 3 s.
- **The workers.** 120 to 3,000 connections checked each reply of pipelines, transactions, pops and cached reads, and hung up at random. The edge had TLS to its nodes, which froze or died, and it was itself frozen and replaced by SIGUSR2.
  Of 800,000 replies none was wrong, and there was no race, hang or crash. With 3,000 connections and no fault, the saturated edge refused 1,118 commands, and dd46bdd5's 4,475, in one run each.
- **A new line takes all that waited.** By reading, `fresh` only chooses the node. `mustWait` and the tokens keep the order, as before.
- **The edge's own login.** No command of a stranger or of a lesser user got its rights, also when it was an administrator or `default`.
- **The undo** kept all 1,000 writes from before its start, of 22 kinds. Apart from the above, it kept or named each write during its run.
- **`--can-stop`** refused none of 72 times at up to 10% loss, or with UDP blocked and up to 1%, and none of 32 beside nodes of 0.10. With UDP blocked and 3% loss it refused 7 of 12, for lost leases and links, and never for its large packets.

## Not tried

TLS between application and edge, the Unix socket, and an own login beside a cache that is in use.
