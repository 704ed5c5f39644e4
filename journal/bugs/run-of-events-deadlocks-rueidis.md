# A run of a sentinel's events deadlocks rueidis

Status: fixed.

Found by the developers, while they traced [a test that failed once under load](flaky-tests.md).

**How it showed.** With a takeover every few seconds, rueidis went on dialling its stopped master for 2 minutes, although the sentinels had named another.

**Cause.** At an event about its region's replicas, the handler of rueidis 1.0.80 unsubscribes and waits for the reply. Further events, of any region, fill a channel of 16 that only this handler empties.
One more blocks the connection's reader, so the reply is never read. The handler holds the lock that every later refresh needs.

We gave rueidis, with the manual's settings, a mock sentinel. After 16 or 17 events in a row it followed the next master in 0.1 s. After 18 or 30 it had not in 70 s, even if the connection was then closed.
A sentinel tells every subscriber of every region, with two events for each replica that returns. So this fits the failed run, but was not traced in it.

**Fix.** A connection that has ever unsubscribed gets at most 16 events after each `SUBSCRIBE`, and is then closed. rueidis dials again and asks for the master. With the mock, that took it to the next master in 0.1 s.

**Test.** `sentinel.TestAClientThatResubscribesGetsNoLongRunOfEvents`. It does not run rueidis.
