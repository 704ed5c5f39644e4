# A user confined to one prefix could tell when another's key was written

Status: fixed.

Noted by the developers, and shown by the review that listed the bugs of 580e070.

**How it showed.** A user read a key of its own that had the same XXH3 as `ban:42`. From the time that its reads took, it told whether `ban:42` had been written in 40 trials of 40.

**Cause.** The gate kept its marks by `gate.Hash`, which has no seed. So a read of the twin was held while the other key's write was in flight.

**Fix.** The gate keeps its marks by a second hash, with a secret seed that each process draws. Marks are a node's own affair, so nodes need not agree on it, and no format changes.
A read computes it only if the key may have a mark. `gate.Hash` still chooses the word that says so, and orders the carrying out of writes.

**Tests.** `sim.TestAWriteHoldsNoReadOfAKeyWithTheSameHash` fails under the mutant `trap/marks_by_a_secret_hash`. In the demonstration the user was right in 20 trials of 40, as a guess would be.

**Cost.** In one run of the gate's benchmarks, a read in a marked bucket went from 61 to 77 ns, and marking and unmarking a key from 300 to 340 ns.

**What remains.** A read whose word is set takes some tens of nanoseconds longer than another, and a twin shares its word. Nobody has tried to measure that over a network.

**Second reading.** There was another way to tell. A read that has waited starts afresh if a write to one of its buckets was carried out meanwhile, and a twin shared its bucket.
So a user could keep a key of its own busy, and read it together with the twin, by `MGET` or in a pipeline. The read then waited for one more write whenever `ban:42` had been written: 80 ms more in the script.
Keys are now put in buckets by XXH3 with a secret seed. The count of changes that makes a read of several keys look twice has moved there too. The simulator sets the seed itself, so that runs repeat.
`sim.TestAWriteProlongsNoReadOfAKeyWithTheSameHash` failed before, and fails under the mutant `trap/buckets_by_a_secret_hash`.
A write, a read that has queued and a read of several keys now hash each key again; a plain `GET` does not. The buckets take 6 MiB, as before.
A twin can still [delay the other key's writes](collision-stalls-writes.md).
In one run of the gate's benchmarks, a read of eight keys went from 106 to 155 ns, and marking and unmarking a key from 278 to 289 ns.
