# A slot holds a batch

**The problem.** Each write was a slot. It was numbered, sent, ordered, logged, marked, chosen, tracked and settled by itself, which cost a node 20 to 28 µs. Tuning had reached 160,000 writes a second on four cores ([write-path.md](write-path.md)). The target is 275,000 under `ONCE` in five regions.

A prototype without leases, tokens or recovery had held a million durable writes a second on three nodes of three cores, with one slot for each batch. Its parts cost, for each write: 1.0 µs to run a `SET` in log order and 1.5 under `ONCE`; 0.6 for the old marks and 0.2 for flat ones; 0.5 for a batched log in Pebble and 0.2 in a plain file. At 275,000 a second those two logs had the same p99, so the log stays in Pebble.

## What was built (R26)

An origin seals the commands that reach it in one round of its loop. There is no timer, [unless origins are many and busy](larger-slots.md): an idle node seals a batch of one, which is encoded exactly as before. So the log of an earlier release needs no migration, and keeps its charges.

| choice | taken | why not the other |
|---|---|---|
| Who forms batches | the origin | The leader could make larger ones at low rates. But it would have to number and resend for each origin inside a slot, and followers would still send it single writes. |
| Users in a batch | mixed | A batch for each user is a batch of one when a thousand users each write a little. Each command carries its own user and allowance already. |
| The parsed commands | dropped, and parsed again at release | An op is about 600 bytes, and 80,000 commands wait at any time. They would be out of the caches by their release, and the collector would have to scan them. A parse costs 0.17 µs. |
| The size | 32 KiB, 512 commands | A write of 42 KiB excuses a late leader, so larger batches would put off every takeover. |
| What watches and tokens count in | a number for each command | A pair of slot and index would have changed every saved record. The number equals the slot in a log without batches. |

That last choice gives a strong test for nothing. A command's number in a batched log is its slot in the same log without batches. So `kv.TestBatchingChangesNoResult` runs random logs both ways, with restarts, and demands the same replies and data, down to the chance in scripts.

## What went wrong on the way

- **A narrow write waited for a later wide one.** A batch waits for the responders of all its keys. The design argued that this costs nothing, since writes are released in log order anyway. That holds for later writes, but not for one that came earlier in the same round. `TestANarrowRangeIsHeldUpOnlyByEarlierWrites` found a write of 213 ms where 128 were allowed. Now a command that adds responders begins a new batch. That makes a few more batches in a round at most, as the set only grows.
- **Stop times.** A node put a mark into effect at once if *any* audience of the slot lacked it. With batches, one narrow key would have cost hundreds of others their stop time. It now does so only if *all* lack it. If one has it, the release waits for its receipt.
- **Four scenarios stopped testing their guards.** They sent their writes at one instant and counted on a slot for each. Three still passed, and only their mutants showed it. They now call `KeepCommandsApart`.
- **Bounds that counted slots** now count commands: the origin's window, the rate of the log and the applier's backlog. An origin may have 131,072 commands in flight, up from 32,768. A feed's window grows with the log's rate, to 48 MiB. `FlightBytes` stays at 16 MiB, which is 1.5 s of a region's share of the target.

[write-costs.md](write-costs.md) has the measurements, and [waiting-for-room.md](waiting-for-room.md) says what happens when there are too many writes.
