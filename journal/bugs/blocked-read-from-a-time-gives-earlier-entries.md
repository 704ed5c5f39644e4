# A blocked read from a time gave earlier entries

Status: fixed.

Found by a tester of the log, on real processes.

**How it showed.** `XREAD BLOCK 2000 STREAMS perch:log @T`, with T a minute ahead, returned the next write at once. So did a prefix's stream, at nodes and edges.

**Cause.** The time became a position once. If no entry was that late, this was the end of the log, and the read then acted as from `$`.

**Fix.** A cursor keeps its time until an entry has reached it, and seeks again among the entries that wake it (`cursor.seekOn`). To refuse such a time would have broken the consumer that starts from now on a quiet log.

**Test.** `cluster.TestABlockedReadWaitsForItsTime`.

**Cost.** Until its time, such a read makes a binary search of the new entries whenever it wakes. Reads of the whole log back off to one look in each check of the lease.
