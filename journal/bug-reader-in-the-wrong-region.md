# A reader that the cluster file puts in a distant region may stay without a lease

Status: open.

**How it showed.** In seed 1090356 of `TestOperatorSeeds`, in work that did not land, a reader stayed on probation for over 30 s after the last fault. It forwarded its reads, and no answer was wrong.
The simulated operator had given it the region of two readers that were 300 ms away.

**The cause.** Readers do not measure the way to each other, and take two of one region to be 1 ms apart. This one took the log from such a neighbour, so it seemed 150 ms late for as long as writes came.
That is too little to lose a lease by, and too much to end a probation.

**The test.** `TestReaderInTheWrongRegionGetsItsLeaseBack` is expected to fail. With both readers in one place, the same faults cost the lease for under 2 s.

**No fix was tried.** Readers would have to measure the way to their feeds. Meanwhile, remove the node and add it again with its true region.
