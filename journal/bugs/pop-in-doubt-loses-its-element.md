# A pop whose outcome nobody learns loses its element

Status: open. It is what [an earlier fix](long-outage-loses-a-popped-element.md) left.

Found by the author of that fix, and seen at nodes in a record of clients under faults.

**How it shows.** A pop enters the log, and an outage holds up its outcome. It takes an element that no client gets, if meanwhile:

- its client hangs up, or its edge stops, or is cut off from a running cluster for 150 s;
- it gets `UNKNOWN`. That is so for `LPOP` and the other plain pops, for any pop sent straight to a node, for [one behind another write of a client that resends](pop-in-doubt-repeats-its-pipeline.md), for such a client's pop at [an edge that has no memory left](cramped-edge-makes-go-redis-repeat-writes.md), and in [one case below level 2](edge-below-level-2-hangs-or-drops-replies.md).

**Cause.** A write in the leader's log cannot be called back, and the Redis protocol has no receipt for a reply. Redis loses an element in the same way when a client leaves with the reply on its way. Here that time lasts as long as the outage.

**What was considered.** None of these was built.

- To push the element back is a write that nobody sent. Others may have seen the list without it, and popped those behind it. Nor can a node tell an edge that died before it passed the reply on from one that died after, so some elements would come twice.
- To withhold `UNKNOWN` breaks the promise of an answer within 4 s. For pipelined pops that was tried, and made go-redis repeat writes.

`BLMOVE` loses nothing. Nor does a pop under the client's own `ONCE` token, if it is sent again.

**Tests.** `server.TestAPopWhoseClientLeavesInAnOutageLosesNothing` and `TestAPopThatGetsUnknownLosesNothing` are expected to fail.
