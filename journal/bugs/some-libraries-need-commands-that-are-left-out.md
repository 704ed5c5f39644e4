# Some libraries need commands that are left out

Status: open.

Found by the review that listed the bugs of c38c3840, in the record of [a test with applications](../runs/testing-applications.md).

**How it shows.** Each of these is refused with an error, but for the last. The libraries were not run again.
- An edge has no `CLIENT LIST`, `CLIENT INFO` or `CLIENT KILL`.
- BullMQ and RQ need streams other than the log.
- Bull with a prefix of its own uses keys that its scripts do not declare.
- rueidislock gives a write 20 ms by default, which is less than a trip between regions.

**Test.** `edge.TestAnEdgeListsItsClients` is expected to fail. The other three have none.

**Why it is open.** The first three would be new features, and no write between regions can meet the last.
