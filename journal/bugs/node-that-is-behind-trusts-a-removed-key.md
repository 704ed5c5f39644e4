# A node that has not seen a removal still trusts the removed key

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by the author of that fix, from its design.

**How it shows.** A voter is down or cut off while another node is removed. Until it has caught up, whoever has the removed key and reaches its peer port is a member to it, and can take a snapshot. The same holds for a node on an old disk, an empty node whose file lists the name, and a folder of 4277865 until it has rejoined.

**Cause.** The certificate stays valid, and only the log tells of the removal.

**Narrowed.** [It now gives no log or snapshot without a majority's word](../missed-removals.md). The argument below holds only if the thief completes or forges that majority.

**Why we thought that no rule at the node could fix it.** Its disk, its files and all that it hears are the same as if nobody had been removed, and a member needed its data after the others were lost. There it must serve, or a restart or a recovery could never end. Its cluster file cannot decide either: files may lack a true member, and a node that refused those would stop a cluster that works today.
So something must reach the node from outside. Replacing the authority does that, at each node's next reload. A list of revoked certificates would be less work for the operator, and would have to reach the same nodes.

**Test.** `sim.TestR15ANodeThatMissedARemovalSendsNoSnapshot` and `TestR15ANodeThatMissedARemovalSendsNoLog` hold the bound. The case that was expected to fail is the first of those.
