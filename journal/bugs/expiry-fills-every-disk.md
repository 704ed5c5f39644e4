# Expiry used up the headroom, and every voter exited

Status: fixed.

Found by a test of full disks at c38c3840, by someone who did not write the code.

**How it showed.** Three voters had 121 MiB free each, and 1.5 million keys with long names and one-byte values fell due. Ten seconds later all three had exited, with no client writing.

**Cause.** Only clients' writes asked for room. The leader's chores did not, and the end of such a key takes more than it frees: its name goes to the log, twice to the stream, and into two tombstones. Reads that take a slot of the log did not ask either.

**Fix.** Clients' writes, chores and logged reads all ask `Replica.lacksRoom` before they are logged.

- There is a new degree, `Low`, at half of the headroom. What is left then is for clients' deletions, ticks, joins, barriers and trims. Earlier releases ignore its flag.
- Above that, expiry keeps to the pace of deletions, 2 MiB of commands a second, with turns of its own.
- From there on expiry waits. A leader may overdraw by 256 KiB each time that the disks fill, which ends some thousands of locks and sessions meanwhile.
- Logged reads keep to the same pace, with a burst of one second. They are never refused for good, since they stay only in the log, which is cut short.
- The chore that frees a large collection is always ordered. It writes one tombstone for many pages, and nothing to the stream.

We rejected a slow, steady trickle of expiry in place of the overdraft: any steady rate fills the disk in the end.

**Tests.** `sim.TestExpiryIsPacedWhileRoomIsScarce`, `TestExpiryLeavesTheLastRoomToDeletions` and `TestReadsThroughTheLogArePacedOnFullDisks` failed before the fix. Each has a mutant.

**Cost.** On disks with under half of their headroom, keys end late, even those whose end would free space. An operator must then delete keys or add space.

**Left.** `FLUSHALL` is taken however full the disks are, as the last way out, and each adds a few bytes to the stream. An administrator who repeats it millions of times could still fill them.
