# A new `ONCE` write behind a long blocking pop gets `UNKNOWN too old`

Status: partly fixed.

Found by a test of the clients at c38c3840, by someone who did not write the code.

**How it showed.** One pipeline had `BLPOP q 20`, and then `ONCE token INCR k` with a new token. Its only copy got `UNKNOWN too old`, at a node and at an edge. Behind a pop of 2 s it ran. The write had no effect.

**Cause.** A token without `TICK` is dated 27 ticks before its bytes arrived, since it may be the retry of a write that old (R16). That leaves it 10 to 15 s to reach the log, and the pop holds it for longer.

**Fix.** To date it at its turn would let a retry outlive the record of its first copy, and run twice. So a node or an edge looks the token up in the log after 1 s, and again every 15 ticks: see package `voucher`.
If the log did not know it while the write was still young, the write may state that tick. No logged command has changed.

**Test.** `server.TestANewTokenBehindALongPopRuns`, `TestANewTokenBehindALongPopAtAnEdgeRuns` and `TestARetryBehindALongPopDoesNotRunAgain` each have a mutant. The simulator does not run this.

**Cost.** One entry in the log for each such token, every 75 s.

**What is left.** Only the first input behind the pop is read, which is at most 16 KiB. A token that comes later waits in the socket, and still gets the error. `TestANewTokenFarBehindALongPopRuns` is expected to fail.
The node's spool could read on, but would need a date for each part, and the edge has none.
