# A user destroyed jobs in a queue over which it had no right

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** A user deleted a key of its own with a queue's hash, and that queue's job never returned. By a pop of such a key it also gave the queue a TTL.

**Cause.** The history knew keys only by a hash that anyone can match.

**Fix.** From level 5 the escrow follows the key itself, and keeps each user's pops apart: see [putting back](../putting-back.md).

**Tests.** `kv.TestAKeyWithTheSameHashChangesNoHeldPop`.

**Cost.** Level 4 is frozen with this fault. The pops of 0.11's edges and Go clients keep it at level 5, until those are upgraded.
