# A failed WATCH made the next caller's transaction reply null

Status: fixed.

Found by a review of the known limits, on real processes.

**How it showed.** A `WATCH` got `NOLEASE` in a short outage. The connection's next caller had watched nothing, and its `EXEC` replied null, which ioredis programs ignore. So its write was lost in silence.

**Cause.** A failed `WATCH` must stop the next `EXEC`, which may have been sent behind it. That was done as for a changed key.

**Fix.** If the connection's last `WATCH` was not answered with OK, an `EXEC` without a token gets `EXECABORT` in place of null. The rule is `redisconn.LastWatch`, for node and edge. It changes nothing in the log.

**Why the last `WATCH`, and not any.** A caller whose own `WATCH` has succeeded does look for null, and starts again. An error would end that loop in go-redis and redis-py.

**Test.** `cluster.TestTheTransactionAfterAFailedWatchGetsAnError`. Four older tests expected the null, and now expect the error. The judges of `lab/pipelines` and of the black-box test take the new reply as they took null: the transaction must not have run. The second allows it only after a `WATCH` that it saw fail.

**Cost.** A program that pipelines its `WATCH` with its `EXEC` now sees two errors where it saw an error and a null.
