# One slow disk stopped every region's writes

Status: fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
One node's disk hung under 25,000 writes a second. About 9 s later, all other nodes' writes stalled: for 4 s if it led, and for 1.4 s if not.

## The cause
Once 128 MiB wait for the disk, a node stops reading the log. It went on leading and renewing its lease, so the others had to find out for themselves, and a heavy log excuses much lateness.

## The fix
The node steps aside (`watchBacklog` in `replica/watch.go`). It hands back its lease and its turn, and its readers take the log elsewhere. It does so at half of the limit if its syncs are plainly slow, and otherwise at the limit.
It does not while most voters' disks are behind, or were in the last 2 s: the origins are refusing writes then, and the trouble passes.

A feed also goes on for a round trip after a neighbour has turned to a far one. Without that, the reader had no log meanwhile, and writes stalled for up to 421 ms.

## The tests
`TestADiskFallsBehindTheLog` in `internal/lab/sim` failed in all eight cases before, with stalls of 1.2 to 1.6 s. `TestALeaseOutlastsAFullDiskIfMostAreBehind` holds the exception.
On real processes, with the leader's disk slow, the others' longest stall was 117 ms in one run, and none of their writes failed.

## The cost
That node's reads are forwarded until its disk has caught up.

## What failed
At first the exception lasted only for a round trip. Disks that were all slow filled at different times, and the first to do so gave up its lease.

**Second reading.** The fix was read, and nothing was found. The mutant `stalls/disk_steps_aside` was added.
