# The proof load

The proof load is 275,000 `ONCE` writes a second, and one region's 5 million reads a second, on at least 100 million keys. Each region's memory, page cache included, is a quarter of the data.

## On one machine
One node of 6106633 had 100 million keys, `--memory 2GiB`, and its files in the page cache. The machine was busy. 300,000 reads and 140,000 writes a second took 4.6 cores over four connections.
Over one connection a third of them failed, since that connection's goroutine also read the files.

So one node at the full rates needs about eight cores, and five regions cannot share 32 with their load generators. The machine's one disk gives 80,000 to 90,000 random reads a second, which is also too few for five nodes.

## The questions for separate machines
1. With a disk and eight cores each, do five nodes carry all the writes on 100 million keys in a quarter of the memory, with default settings of the network? How many reads does a node then have room for? Does the workload `cold` hold once the disk is not shared?
   The smallest cluster for this is five nodes, and a generator in each region.
2. Does the whole proof load hold for 15 minutes, and through faults? That adds as many readers and generators to one region as the first answer calls for.
