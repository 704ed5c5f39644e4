# A large pipeline deadlocked, and its writes repeated

Status: partly fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** With no fault, go-redis sent one `INCR` and 4,000 pairs of a `GET` and a `SET` of 10 kB. It timed out, and sent them again.

**Cause.** Most libraries read nothing until they have sent a whole pipeline. The edge and the node stopped reading once the socket took no more replies.

**Fix.** The edge reads on while up to 64 MiB of replies wait, and under half of `--buffers` is in use. A node whose write has waited for 50 ms spools up to 64 MiB of input, while half of its user's buffers are free: see `server/spool.go`. Spooled commands keep the tick from before the first of them (R16). A larger pipeline still deadlocks.

**Test.** `edge.TestAClientMaySendALargePipelineBeforeItReads` fails without the fix, and so does the test of that name in `server`.

**Cost.** A client that does not read may hold 64 MiB of the edge's buffers, until memory is short, or of a node's. Each write of a node that may wait sets a timer.
