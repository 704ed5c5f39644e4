# An old disk with an old cluster file serves alone

Status: an assumption. [The guarantees](../../docs/guarantees.md#what-no-system-can-avoid) state it.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it shows.** A cluster grew from one voter to three. The first voter is rolled back to that day with its cluster file, and is cut off. It reads old values and acknowledges writes until the cut heals.

**Why it cannot be avoided.** In history X the cluster never grew, and its sole voter restarts after a power cut. In history Y it grew, and that voter restarts on a copy from X, behind a cut.
The disk, the file and the messages are the same in both. X may last any time, so a clock does not help. A node that serves in X therefore serves in Y.

To refuse in both, every start of a sole voter would need an operator, or a witness that cannot be rolled back with the machine. To wait for its readers does not help, since the later voters may have been added after the copy.
The same holds for any number of voters, if all of one day come back on that day's disks and files.

**Test.** `sim.TestAnOldDiskWithAnOldFileServesUntilItMeetsTheCluster` holds the bound. Two witnesses narrow it: [the backups](../missed-removals.md#the-backups-as-a-witness), in `sim.TestR14TheBackupsStopAnOldDiskWithAnOldFile`, and [a client's memory](../client-witnesses.md#old-sides).
