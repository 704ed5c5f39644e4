# A new `ONCE` write behind a long blocking pop gets `UNKNOWN too old`

Status: open. No fix has been tried.

Found by a test of the clients at c38c3840, by someone who did not write the code.

**How it showed.** One pipeline had `BLPOP q 20`, and then `ONCE token INCR k` with a new token. Its only copy got `UNKNOWN too old`, at a node and at an edge. Behind a pop of 2 s it ran. The write had no effect.

**Cause.** A token without `TICK` is dated 27 ticks before its bytes arrived, since it may be the retry of a write that old (R16). That leaves it 10 to 15 s to reach the log, and the pop holds it for longer.

**What to try.** To date it at its turn would let a retry outlive the record of its first copy, and run twice. A node could instead look the token up while it waits.

**Test.** `server.TestANewTokenBehindALongPopRuns` is expected to fail.
