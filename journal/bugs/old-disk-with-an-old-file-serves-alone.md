# An old disk with an old cluster file serves alone

Status: open. No fix has been tried. No node can notice it without outside help.

Found by a check of old disks and recoveries on real processes, by someone who did not write that code.

**How it shows.** A cluster grows from one voter to three. The first voter is cut off, and gets back the disk and file of the day when it voted alone.
It read an old value and acknowledged a write that the cluster never got, in 3 runs of 3. It stops when the cut heals. With today's file it refuses clients.

**Cause.** `mayBeOutgrown` in `internal/replica/outgrown.go` has only the disk, the file and the peers to go by. They look as they would after a power cut on that day.

**What to try.** Ask an outside witness, or an operator, at each start. A sole voter could then no longer restart by itself.

**Test.** `sim.TestR21AnOldDiskWithAnOldFileRefusesClients` is expected to fail.
