# A large pipeline deadlocked, and its writes repeated

Status: partly fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** With no fault, go-redis sent one `INCR` and 4,000 pairs of a `GET` and a `SET` of 10 kB. It timed out, and sent them again.

**Cause.** Most libraries read nothing until they have sent a whole pipeline. The edge and the node stopped reading once the socket took no more replies.

**Fix.** The edge reads on while up to 64 MiB of replies wait, and under half of `--buffers` is in use. A larger pipeline still deadlocks. So does one at a node.

**Test.** `edge.TestAClientMaySendALargePipelineBeforeItReads` fails without the fix.

**Cost.** A client that does not read may hold 64 MiB of the edge's buffers, until memory is short.
