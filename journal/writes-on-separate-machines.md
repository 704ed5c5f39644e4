# 275,000 writes a second on separate machines

**The question.** On one machine of 32 cores, five regions get four cores each, and share one disk. There they carry 275,000 `ONCE` writes a second only with their data in memory-backed folders,
and miss the limits on reads and writes. On the shared disk they stall for 3 s. The target allows eight cores and a disk for each node, which one machine cannot give.

Do five such nodes carry that rate within the limits? And can a leader send over 1 Gbit/s as datagrams of 1,232 bytes through a network other than loopback?

**The smallest cluster that answers it** is five nodes of eight cores, and one generator of three cores in each region.
