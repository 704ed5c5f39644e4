# One user's flood can outrun one very slow disk

Status: open.

**How it showed.** In the simulator, one voter of three has a disk that takes 4 MiB a second, and room for a backlog of 8 MiB. One user offers 7.5 MB of writes a second, for 8 s.
Another user, who writes at every node, had 48 writes fail. With a disk of 6 MiB a second none failed, and the slowest took 2.8 s. No read was refused.

**The cause.** A write needs only a majority's disks. Heavy users are held back for the slowest disk only while the log brings 8 MiB a second (`floodBytes`), so that one sick disk cannot slow the whole cluster.
A smaller flood is not held back, and the slow node falls behind. See [strangers.md](strangers.md#two-rows-on-quiet-machines).

**The test.** `sim.TestASmallerFloodDoesNotOutrunAVerySlowDisk` is expected to fail.

**No fix was tried.** A lower threshold would only move the fault to slower disks, and would let a sick disk hold heavy users to less.
