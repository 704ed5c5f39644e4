# Expiring keys stalled a connection's reads

Status: fixed.

Found by a test of reads on real processes, by someone who did not write the design for [overdue keys](../overdue-keys.md). It was new with that design.

**How it showed.** 20,000 keys fell due evenly over a minute, and one connection sent 2,000 `GET`s a second. Its replies fell ever further behind.

**Cause.** A read of an overdue key takes a write's time, and those behind it wait. The connection met a dozen such keys a second, and ended one at a time.

**Fix.** A queued read begins to end its overdue keys on arrival, beside those ahead of it. It also goes by the time of its arrival, or the keys that fell due while it waited would stall the queue again. See `server/overdue.go`.

**Test.** `server.TestQueuedReadsWaitForTheirOverdueKeysTogether`.

**Cost.** Replies keep their order, so the reads behind an overdue key still wait for it. In the case above, with regions up to 220 ms apart, the median `GET` took 288 ms. Tagged reads and pools wait only for their own keys.

That cost ruined the main job for anyone with TTLs. [Closed time](../closed-time.md) removed it, together with this fix and its test.
