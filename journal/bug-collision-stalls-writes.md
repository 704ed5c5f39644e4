# A user with a crafted key can stall other users' writes for seconds

Status: partly fixed.

**How it showed.** In the simulator, a user deleted 2,000 keys that were only on disk, together with one crafted key of its own prefix. Another user's writes, to other keys, stalled for 2.1 s. Without that key the longest took 0.2 s.
No answer was wrong.

**Cause.** The tracker carries out in log order the writes that share a hash, a tie or a chain. The writes to all keys that are read much share one chain, so whatever holds up one of them holds up the rest.
A user whose commands are costly is taken off that chain. But anyone can make a key with a given XXH3, and there were two ways back:
1. Chains were kept in one map with the hashes. So a key whose hash was the shared chain's number, a constant, held up that chain.
2. A key with the hash of another user's key holds up the next write to that key, and through it the chain. So would one with the tie of a token that the offender can guess.

**Fix.** The tracker keeps chains in a map of their own, which ends the first way.

**What stays open.** The second way. The offender must know the name of a key that is written while its own command runs.
A secret hash will not do as it did in the gate: the log's entry for a watched `EXEC` names the watched keys by XXH3 alone, and must be ordered with the writes to them.
A fix needs either a new form of that entry, or a gate that compares slots in place of chains, which the order of release now allows. Neither has been tried.

**Tests.** `sim.TestAKeyWhoseHashIsAChainsNumberHoldsUpNoChain` failed before, and fails under the mutant `R9/chain_is_no_hash`.
`sim.TestAKeyWithAnothersHashHoldsUpNoOtherKeys` shows the second way, and is expected to fail.

**Cost.** None is expected; it was not measured.
