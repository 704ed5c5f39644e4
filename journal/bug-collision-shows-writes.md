# A user confined to one prefix could tell when another's key was written

Status: fixed.

**How it showed.** A user read a key of its own that had the same XXH3 as `ban:42`. From the time that its reads took, it told whether `ban:42` had been written in 40 trials of 40.

**Cause.** The gate kept its marks by `gate.Hash`, which has no seed. So a read of the twin was held while the other key's write was in flight.

**Fix.** The gate keeps its marks by a second hash, with a secret seed that each process draws. Marks are a node's own affair, so nodes need not agree on it, and no format changes.
A read computes it only if its bucket has a mark. `gate.Hash` still chooses the bucket and orders the carrying out of writes.

**Tests.** `sim.TestAWriteHoldsNoReadOfAKeyWithTheSameHash` fails under the mutant `trap/marks_by_a_secret_hash`. In the demonstration the user was right in 20 trials of 40, as a guess would be.

**Cost.** In one run of the gate's benchmarks, a read in a marked bucket went from 61 to 77 ns, and marking and unmarking a key from 300 to 340 ns.

**What remains.** A read in a marked bucket takes some tens of nanoseconds longer than one in a clear bucket, and a twin shares its bucket. Nobody has tried to measure that over a network.
