# A Celery worker hung while it restored its tasks

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** A worker of Celery 5.2 got `SIGTERM` while others ran ten tasks a second. After 45 s it had restored none of the four tasks that it had fetched ahead. On Redis it ended in 0.7 s.

**Cause.** The worker repeats `WATCH unacked`, `HGET` and `EXEC` until that succeeds, and every task changes `unacked`. A `WATCH` goes through the log, so each try is open for a whole write's time. Nothing favoured a transaction that kept losing.

**Fix.** Every node sees the transaction fail. After three failures in a row, each holds back that user's new unwatched writes to the key, until a transaction that watches it has succeeded. See `policy/contention`.
The verdict on an `EXEC` is as it was, so the fix needs no feature level.

**Tests.** `sim.TestATransactionOnABusyKeySucceedsInTheEnd` and `contention.TestOnlyLossesInARowEarnATurn`.

**Cost.** Those writes and their connections wait for about two tries, and 1 s at most.

**Limits.** Another user's writes never wait, or the right to read a key would be enough to slow its writers. Transactions that all watch the key get no turns among themselves, since one of them always succeeds.
