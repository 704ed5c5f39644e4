# A read between two pipelined writes showed a key after its deadline

Status: fixed. The fix applies from feature level 2.

Found by the author of the design for [overdue keys](../overdue-keys.md).

**How it showed.** A node had yet to apply `SET k 5 PX 100`. 200 ms after that write, it took a pipeline of a write, `GET k` and another write. The `GET` replied 5.

**Cause.** A read may end a key only if it has marked it, and its node decides that from its own state. Any other read that meets an overdue key is sent again. This one could not be, since it would then follow the second write.

**Fix.** The log [defers](../deferred-commands.md) the read and the rest of its connection. Its node sends them again, and the read then marks its keys.

**Tests.** `sim.TestAReadBetweenWritesShowsNoKeyAfterItsTime` takes the place of a test of the state machine alone, which could not send a command again. `sim.TestDeferralSeeds` adds faults and edges.

**Cost.** That connection waits for two more writes' time. Every node looks at the deadlines of such a read's keys. The read marks a key that has under 300 ms left.
