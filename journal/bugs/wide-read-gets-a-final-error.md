# A read of very many keys got a final error, but only on some ways

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** An `MGET` of 60,000 absent keys succeeded. After `perch roster pin` had taken its node off those keys, the same read got `ERR the command is too much work`. No answer was wrong, but clients give up on `ERR`.

**Cause.** A read that goes to another node or through the log pays for each key before it runs, as a write does. A local read does not.

**Fix.** If that charge is what takes a read over the limit, it now gets `NOLEASE`, as does [a read that outgrows its allowance](read-gets-a-writes-error.md). The message says to split it, or to send it to a node that responds for its keys.
So the roster decides only where the read is refused. A read's reply is kept nowhere, so no log replays differently.

**Test.** `kv.TestAReadWithTooManyKeysForTheLogIsRefusedAsAnyRead` fails without the fix.

**Cost.** A client may retry such a read in vain, if it knows no other node.

**Not chosen.** We wrote a version that charged local reads the same, and took it out: it would have failed reads that work today. To lower the charge in the log would need a new form of command.
