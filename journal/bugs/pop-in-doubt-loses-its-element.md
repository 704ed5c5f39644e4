# A pop whose outcome nobody learned lost its element

Status: fixed, at feature level 4. It is what [an earlier fix](long-outage-loses-a-popped-element.md) left.

Found by the author of that fix, and seen at nodes in a record of clients under faults.

**How it showed.** A pop entered the log, and an outage held up its outcome. Meanwhile its client hung up, or got `UNKNOWN`. The pop then took an element that no client got.

**Cause.** A write in the leader's log cannot be called back, and the Redis protocol has no receipt for a reply.

**Fix.** The node, edge or Go client follows the pop, and [pushes its elements back](../putting-back.md) if it is certain that nobody got them.
This page once argued that such a push must duplicate elements. That is so only after a crash of the one who held the reply, and nothing is put back then.

**Tests.** `cluster.TestEachJobComesExactlyOnceThroughOutages`, and those in `server/putback_test.go` and `kv/putback_test.go`. The mutants are under `putback/`.

**What is left** is Redis's own loss: a reply that is on its way when its client, node or edge dies. [The manual](../../docs/commands.md#a-pop-that-nobody-gets) has the bounds.
