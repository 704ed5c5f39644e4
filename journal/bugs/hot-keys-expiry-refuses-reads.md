# When a hot key expired, its reads flooded the log

Status: fixed.

Found by a test of reads on real processes, by someone who did not write the design for [overdue keys](../overdue-keys.md). It was new with that design.

**How it showed.** One key with a TTL got 100,000 tagged `GET`s a second at a far node. Each expiry brought thousands of `NOLEASE`s on a healthy cluster.

**Cause.** Every read between the deadline and the key's first mark took a slot of its own, until the node refused more.

**Fix.** A node sends one read to end the key. The others wait for that, and then start again locally. See `server/overdue.go`.

**Test.** `server.TestReadsOfAnOverdueKeyShareOneEnding`.

**Cost.** A read that cannot be answered at once looks at its keys' deadlines first. On [full disks](full-disks-refuse-reads-of-expired-keys.md) the key stays, so each read still takes a slot, after that wait.

[Closed time](../closed-time.md) has replaced this fix: such reads now wait at the gate, and take no slot. Below feature level 4, and while closings are withheld, each takes one again.
