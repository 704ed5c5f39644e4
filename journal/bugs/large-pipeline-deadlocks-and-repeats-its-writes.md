# A large pipeline deadlocked, and its writes repeated

Status: fixed.

Found by a test of the edge and the Go client by someone who did not write them.

**How it showed.** With no fault, go-redis sent one `INCR` and 4,000 pairs of a `GET` and a `SET` of 10 kB. It timed out, and sent them again.

**Cause.** Most libraries read nothing until they have sent a whole pipeline. The edge and the node stopped reading once the socket took no more replies.

**Fix.** The edge reads on while up to 64 MiB of replies wait, and under half of `--buffers` is in use. A node whose write has waited for 50 ms spools up to 64 MiB of input, while half of its user's buffers are free: see `server/spool.go`. Spooled commands keep the tick from before the first of them (R16).

Past those bounds, `poll.Standoff` notices that neither end reads. After 1 s, or 30 s if the connection has never written, the node or edge discards the rest of the input.
It answers what it has taken, sends an error that no library retries, and closes the connection. So a larger pipeline fails, and none of it repeats.
It discards until the client hangs up. At first it stopped when its own write ended, and then after 0.5 s of silence. Both now and then left a client that was still sending to time out and resend.

**Test.** `edge.TestAClientMaySendALargePipelineBeforeItReads` fails without the fix, and so does the test of that name in `server`.
`server.TestGoRedisResendsNoPipelineThatIsTooLargeToSpool` and `TestGoRedisResendsNoPipelineThatIsTooLargeForAnEdge` have the error, with the real go-redis and mutants.
`compat.TestANodeTakesALargePipelineBeforeItsClientReads` demanded every reply of 100 MiB, which no bounded buffer can promise. It now demands the error, without a hang.
Its limit is 20 s. The former 5 s only bounded a hang that was expected, and the test never had to finish in them. It now sends 200 MiB and waits out the standoff, which took 7 s on six busy cores, with the cluster's start.
`TestAPipelineOf100MBEndsWithinFiveSeconds` has the former load and limit, behind a write: it shows that the error beats a client's time-out.

**Cost.** A client that does not read may hold 64 MiB of the edge's buffers, until memory is short, or of a node's. Each write of a node that may wait sets a timer.
A client that streams more than those bounds, and stops reading for 1 s, now gets that error where it was only slowed.

**A slow edge.** On three busy cores an edge took over 4 s to reach its bound, and go-redis timed out first. So an edge also gives that error once go-redis has been sending for 3.5 s without reading,
even if it has a longer time-out (`TestGoRedisResendsNoPipelineThatAnEdgeIsSlowToTake`). A client still resends a pipeline whose replies take longer than its own time-out, as it would with Redis.
An edge that is short of memory used to disconnect such a client after 1 s, which also made it resend. It now gives it the error, and up to 5 s more to read that.
