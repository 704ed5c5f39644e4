# A Celery worker hangs while it restores its tasks

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** A worker of Celery 5.2 got `SIGTERM` while others ran ten tasks a second. After 45 s it had restored none of the four tasks that it had fetched ahead. On Redis it ended in 0.7 s.

**Cause.** The worker repeats `WATCH unacked`, `HGET` and `EXEC` until that succeeds, and every task changes `unacked`. A `WATCH` goes through the log, so each try is open for a whole write's time. Nothing favours a transaction that keeps losing.

**Test.** `sim.TestATransactionOnABusyKeySucceedsInTheEnd` is expected to fail. It passes with a key that nobody writes.

**What is left.** No fix has been tried. An `EXEC` whose key has changed must still fail, so the key's other writers would have to wait.
