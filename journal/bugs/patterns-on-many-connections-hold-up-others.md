# One user's patterns and stuck subscribers held up the others' messages

Status: fixed. [Plain fan-out](../security-limits.md) still takes its time.

Found by the developers, who had listed it as a limit.

**How it showed.** One user had four patterns on each of 7,500 connections.

- 200 messages that matched none of them made 5.6 million pushes, while everyone else's waited.
- Each keyspace event of another user took 28,571 steps, although the first user might not hear it.
- `PUBSUB NUMPAT` counted other users' patterns, and failed if those had too many.

Also, a subscriber that had read nothing for seconds still held all messages for 250 ms before it was closed.

**Cause.** The bound counted the patterns of one connection. All users' patterns were in one index, with rights applied last. The courier gave every client the same time to catch up.

**Fix.** Each user has its own index of patterns, and its own budget for matching. A message passes over a user who may not hear it. While two users listen, pushes beyond that budget are counted for their user, whose connections are cut after a million in one burst. `NUMPAT` leaves out patterns over channels that the asker may not read. When the queues are full, a client that has taken nothing for a second is closed after 10 ms.

**Tests.** Those in `notify/neighbours_test.go`. In `TestOverlappingPatternsDoNotHoldUpOthers`, the listener that may hear nothing used to be cut, and must now get no push at all.

**Cost.** A message takes one check of rights for each user who has patterns.
