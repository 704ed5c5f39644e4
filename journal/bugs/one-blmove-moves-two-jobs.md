# One call of `BLMOVE` moved two jobs, and a pop outlasted its time-out

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** go-redis sent `BLMOVE` with a wait of 1 s by `Do`, in an outage of 6.5 s. It timed out and sent it again, and two jobs moved.

**Cause.** At an edge, an attempt in doubt waited for as long as the outage lasted. That rule was from before pops were put back.

**Fix.** It gets `UNKNOWN` when its pop is due, but no sooner than any write would. A move of go-redis that is in doubt also ends before that library's time-out. At a node, a move with a brief wait keeps a pipeline's deadline.
A first try ended attempts inside pipelines too, and so let the write behind one outlast its client.

**Tests.** `edge.TestALonePopInDoubtEndsByItsOwnTimeOutAndItsClients` and `cluster.TestOneCallOfBLMOVEMovesOneJobInAnOutage`.

**Cost.** A move that outwaited an outage now gets `UNKNOWN`, and its job may be in the target.

**A second way.** That fix spared moves that ask to wait beyond the time-out, since most come from the method `BLMove`, which has a longer one. By `Do`, a job that came just before the time-out still moved two.
The two look the same, so both now follow redis-py's rule, and the special case is gone. `cluster.TestOneCallOfBLMOVEMovesOneJobNearItsClientsTimeOut` shows it.
The method pays for that. A job that comes in the last 0.9 s before the library's usual time-out waits for up to 1 s, once in each call. An attempt that is still in doubt 0.5 s before that time gets `UNKNOWN`.
