# Tracking missed keys that a script read without declaring them

Status: fixed.

Found by a test of the known faults by someone who did not write that code.

**How it showed.** An `EVAL_RO` declared one key under `bull:` and read another. No invalidation came when that changed, at a node or an edge.

**The cause.** Only declared keys were tracked. Keys are tracked before a command runs, when nobody knows the others.

**The fix.** The key that stands for the group is tracked too. The next change to any key of that group which the user may read invalidates all of the client's keys.

**The test.** `server.TestAScriptsUndeclaredKeysAreTracked`.

**The cost.** A connection that both tracks keys and runs such scripts loses its whole cache at that change. Valkey names the one key.
