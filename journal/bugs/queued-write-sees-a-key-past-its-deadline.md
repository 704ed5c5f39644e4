# A queued write saw a key after TIME had passed its deadline

Status: fixed.

Found by looking for the mistake behind [the same bug of reads](queued-read-shows-a-key-past-its-deadline.md) elsewhere.

**How it shows.** `SET other 1`, `TIME` and `GETDEL k` arrive together, just before the deadline of `k`. `TIME` is past that deadline, and `GETDEL` returns the value.

**Cause.** A write is dated on arrival, and starts before a `TIME` ahead of it is answered. So does a read between two writes, or one that goes through the log together with other far reads. A read under `ONCE` keeps its date in the log too.

**Fix.** See `server/dates.go`. A `TIME` between writes takes its place in the log, like a read, and tells the log's clock there. A command that starts after `TIME` was answered [is dated again](ttl-behind-a-blocked-xread-is-cut-short.md). In a transaction that writes, `TIME` tells when that left for the log.
To hold the write until `TIME` is answered would have cost it a round trip.

**Tests.** `server.TestAQueuedWriteGoesByTheTimeThatItsConnectionWasTold` and `TestATransactionShowsNoKeyPastItsOwnTime` each have a mutant. The simulator does not run the server.

**Cost.** Such a `TIME` is a small script in the log. A transaction's `TIME` can be earlier than the log's clock by its way to the leader.
