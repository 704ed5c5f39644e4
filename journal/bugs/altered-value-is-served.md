# A value that was altered on disk with its checksums is served

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by a review of the manual, which admits it. It has shown on real processes.

**How it shows.** A stopped node's value is changed, and so are all the checksums that cover it. The node starts, and answers reads with that value until a write depends on it, or the audit after a snapshot reads it.

**Cause.** Nodes compare the hashes of their changes, which say nothing of a value at rest. Chance damage does not make checksums fit, so this takes a tool, or a fault in memory before they are computed.

**What was considered.** Nothing was built. An audit at each start would find it, but the node would have to read all its data, and have its peers do so, before it served. That would not cover a change under a running node.
A keyed checksum would not help, since the key is on the same machine. To ask other nodes at each read would end local reads.

**Test.** `sim.TestAnAlteredValueStaysAtItsNodeUntilAWriteDependsOnIt` holds the bound.
