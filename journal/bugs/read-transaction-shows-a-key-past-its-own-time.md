# A transaction of reads showed a key past its own TIME

Status: fixed.

Found by a test of the fixes for clients on real processes, by someone who did not write them.

**How it showed.** Where reads of `k` were forwarded, `MULTI; TIME; GET k; EXEC` gave its value and a time 130 ms past its deadline. So did `SET o 1; TIME; ONCE t GET k`.

**Cause.** The transaction's keys went by its arrival, and its `TIME` by its reply. A read under `ONCE` was never dated again.

**Fix.** `conn.redateRead` dates both when they start, and the transaction's `TIME` tells that date.

**Tests.** `server.TestATransactionOfReadsShowsNoKeyPastItsOwnTime` and `TestAReadUnderOnceGoesByTheTimeThatItsConnectionWasTold` each have a mutant. The simulator does not run this.

**Cost.** As in a transaction that writes, that `TIME` is a round trip old. A key that fell due meanwhile may be absent.
