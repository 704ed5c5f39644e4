# With shares, a write spreads one keeper's altered value to every node

Status: open. It is noticed, and not prevented. No fix was built: the argument follows.

Found by a review of the manual, which admits it.

**How it shows.** A stopped keeper's value is changed together with all its checksums. An `INCR` at that keeper logs the value as its input, and every node stores the result.
The other keepers see that the input differs from their copies. They raise an alert, keep both values in `CONTRADICTED`, and start an audit that outvotes the keeper. The key keeps its wrong value until an operator sets it.

**Cause.** Nodes that do not store a key must get the same result as those that do. So all go by the logged input (R34), and a node that knows better cannot act on it without forking.

**What it takes.** Checksums catch whatever a disk does by chance. So it takes a tool that edits a folder, or a bit that flips in memory.

**Why it is not prevented.** Any check must enter the log before the write runs.

| way | what stands against it |
|---|---|
| The origin asks a second keeper | With one copy in a region, that keeper is abroad. Every write that reads a key outside the window would take one more round trip between regions. A share with one keeper in reach would take no such write, or be unprotected just when it has lost its other copies. |
| Keepers vote on the input when they receive its slot | A keeper must first have applied all earlier slots, and read its disk. Its verdict then needs a slot of its own, so every such write takes two rounds. |
| Undo the write once it is contradicted | Its reply has been sent, and later writes have read its result. |

**Two keepers in one region** is the cheap case of the first way: the second keeper is near, so the time of a write would hardly change. The load would.

| a write that reads a key outside the window | today | with a second keeper |
|---|---|---|
| Questions to other nodes, if its origin keeps the key | 0 | 1 |
| The same, if it does not | 1 | 2 |
| Disks that are read before it is sent, if no keeper has it in memory | 1 | 2, and it waits for the slower |
| A keeper's own writes need another node | no | yes: a frozen neighbour stalls them, or the check is skipped |

At 275,000 writes a second, of which [40% read](../inputs.md), that is up to 110,000 more questions a second. A question [adds about 1.4 ms](../facts.md#measured) to a p99, at 30,000 keys a second. These are counts and earlier measurements; the check was not built or timed.
Today's comparison costs 3% of a node, and is off the write's path. And the gain is partial. With two copies, a difference says that one is wrong but not which, so the write can only be refused. Where a region has one copy, nothing is gained.

None of these closes the case that needs no tool. A bit can flip in the origin's memory after the check and before the entry gets its checksum, in the input or in the command's own words. That spreads without shares too, and only memory that corrects errors prevents it.
So the first way would slow most writes for all users, to stop an operator's own edit and some of the flips.

**Test.** `cluster.TestAKeepersAlteredValueDoesNotSpread` is expected to fail. `TestAKeepersAlteredValueIsNoticedAndTheKeeperOutvoted` holds what is promised.
