# A value that was altered on disk with its checksums is served

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by a review of the manual, which admits it. It has shown on real processes.

**How it shows.** A stopped node's value is changed, and so are all the checksums that cover it. The node starts, and answers reads with that value until a write depends on it, or an audit reads it.

**Cause.** Nodes compare the hashes of their changes, which say nothing of a value at rest. Chance damage does not make checksums fit, so this takes a tool, or a fault in memory before they are computed.

**Narrowed.** Audits came only after snapshots, so that could last for ever. A voter now asks for one an hour after its start, and a day after the last (`agreement/audit.go`). Readers take part in all of them.
A routine audit does not replace one that is still running, for up to a week. It costs each node one reading of its data, on half of one core.
`sim.TestR21AVoterThatWasAlteredWhileDownIsMendedWithinAnHour` and `TestR21AnAlteredReaderIsMendedWithinADay` hold those bounds.

**What was considered.** An audit before each start would find it, but the node would have to read all its data, and have its peers do so, before it served. That would not cover a change under a running node.
A keyed checksum would not help, since the key is on the same machine. To ask other nodes at each read would end local reads.

**Test.** `sim.TestAnAlteredValueStaysAtItsNodeUntilAWriteDependsOnIt` holds the bound.
