# An `XREAD` with one `$` skipped another prefix's entries

Status: fixed.

Found by a tester of the clients, on real processes.

**How it showed.** At an edge or the Go client, a consumer blocked on two prefixes, one from its last id and one from `$`. It missed about 500 of the first's 8,700 entries, with no error and no fault.

**Cause.** To turn `$` into a position, both first send `XREAD STREAMS <first stream> $`, on the belief that this finds nothing. A prefix's reader looks beyond its barrier, so it may. That reply was handed on as the read's own.

**Fix.** `blocking.Read.Next` goes by its stage, and not by the reply: whatever the probe finds is dropped, unless it is an error.

**Test.** `blocking.TestWhatTheFirstStageFindsIsNotTheReadsReply`.

**Cost.** None.
