# A read between two pipelined writes can show a key after its deadline

Status: open. It is what the design for [overdue keys](../overdue-keys.md) left.

Found by the author of that design.

**How it shows.** A node has yet to apply `SET k 5 PX 100`. 200 ms after that write, it takes a pipeline of a write, `GET k` and another write. The `GET` replies 5. That takes a TTL shorter than the node's lag, and ends when the leader's chore expires the key.

**Cause.** A read may end a key only if it has marked it, and its node decides that from its own state. Any other read that meets an overdue key is sent again. This one cannot be, since it would then follow the second write.

**What to try.** Every such read could mark its keys. It would then hold up other nodes' reads of them, as a write does.

**Test.** `kv.TestAReadBetweenWritesShowsNoOverdueKeyAtANodeThatLags` is expected to fail.
