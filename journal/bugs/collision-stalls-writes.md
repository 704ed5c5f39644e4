# A user with a crafted key could stall other users' writes for seconds

Status: fixed.

Found by the developers, while they mended or reread related code.

**How it showed.** In the simulator, a user deleted 2,000 keys that were only on disk, together with one crafted key of its own prefix. Another user's writes, to other keys, stalled for 2.1 s. Without that key the longest took 0.2 s.
No answer was wrong.

**Cause.** The tracker carries out in log order the writes that share a hash, a tie or a chain. The writes to all keys that are read much share one chain, so whatever holds up one of them holds up the rest.
A user whose commands are costly is taken off that chain. But anyone can make a key with a given XXH3, and there were two ways back:
1. Chains were kept in one map with the hashes. So a key whose hash was the shared chain's number, a constant, held up that chain.
2. A key with the hash of another user's key holds up the next write to that key, and through it the chain. So would one with the tie of a token that the offender can guess.

**Fix.** The tracker keeps chains in a map of their own, which ends the first way. For the second, it now knows keys by a hash with a secret seed (`keyID` in `kv/op.go`).
Nodes need not agree on that, since it only says which commands wait for each other. Three things had relied on the order of keys with one XXH3:
- The entry of a watched `EXEC` names its keys by XXH3 alone. But once the entry is ordered, the table of watches gives the whole keys, so the `EXEC` takes its ties from there (`LateTies`). No entry changed its form.
- Watches of the first release are kept by XXH3, and must replay as they ran. Such a `WATCH` now waits for all earlier slots. Until the horizon passes the last one, every command is tied by XXH3 as well.
- The gate let a waiting read pass a write if all that the read showed had that write's hash. It now compares its own secret ids. Without this change the fix could have given wrong answers.

**Why it is safe.** Commands on one key still run in log order, and so does an `EXEC` with the writes to the keys that it checks. Nothing else in the state is kept by XXH3, but for
the filter of deadlines and the estimates of cost, which already differ between nodes and decide no result. `kv.TestOneLogHasOneResult` now has two keys with one hash among its seven.

**Tests.** `sim.TestAKeyWhoseHashIsAChainsNumberHoldsUpNoChain` shows the first way, and `sim.TestAKeyWithAnothersHashHoldsUpNoOtherKeys` the second: the other user's slowest write
fell from 2,117 ms to 201. The mutants `collision/*` remove each of the guards above. The mutant `R9/chain_is_no_hash` now undoes the secret seed too, since either would stop the first way.

**Cost.** Each key of a command is hashed once more, and takes 8 bytes more until it is settled. That was not measured.

A user who may read the other's key needs no collision. That is [a bug of its own](slow-transaction-holds-a-key-it-reads.md).

**Second reading.** We followed each remaining use of `gate.Hash` in the machine, the gate and the table, and the ties of both kinds of watch, and found none that a result rests on.
With `gate.Hash` cut down to two values, so that half of all keys collide, 400 random runs of the simulator passed. Its nodes share one process, and so one secret. Logs of the first release were not replayed again.
