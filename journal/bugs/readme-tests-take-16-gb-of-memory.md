# The README's tests took 16 GB of memory

Status: fixed.

Found by a test of c38c3840 by someone who did not write it, who ended the run at 3 GB.

**How it showed.** On two cores, the simulator's short tests peaked at 16.0 GiB.

**Cause.** `TestWritersThatOutrunExpiryAreSlowed` took 12 GiB by itself, and eight other tests 2 to 4. The audit copied each node's whole disk, and garbage doubled all of it.

**Fix.** The audit compares the disks in place. Under `-short`, the collector aims at 1 GiB for each core, and one more. That one test is left out there, as its twin already was. CI still runs it.

**Test.** There is only the measurement: the peak resident size of the package's test binary, on two cores with `-test.short`. It is now 3.0 GiB. The finder saw no other package pass 1.1 GB, but left out thirteen.

We later ran the README's whole command at 918943ab, on two cores and with an empty build cache. All 103 packages passed, in 21 minutes. Twice a second we added up the resident sizes of all its processes, and the peak was 5.5 GiB.
That counts shared pages more than once, and no page cache. It was one run, and no limit on memory was set.

**Cost.** None to the product.
