# A node with the least allowed `--memory` did not get back into service while a modest write load lasted

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** Three voters of 128 MiB, 256 MiB and 1 GiB took about 1,000 mixed writes a second, a few of them on values of 900 kB. After a clean restart the smallest
stayed 10,000 or more slots behind, without a lease, until the load stopped. No answer was wrong.

**Cause.** The log's complaints about write buffers pointed at the disk, but a profile showed the garbage collector, with more than half of the node's processor time.
The heap's limit was 55 MiB. The backlog of a node that was behind made 65 MiB live, so Go collected without pause, and the backlog grew.

**Fix.** `leaveHeadroom` in `node/memory.go` keeps the limit about 40 MiB above what is live, and puts it back afterwards. It does nothing while the heap has that much room. On many cores [that was too little](../runs/shares-growth.md#latency).

**What was tried.** Each row is of runs that restart the smallest node again and again for 35 s or more, with all nodes and the load on two cores of a busy machine.
A run fails if the node is not ready after about 15 s.

| change | runs that failed | the node's peak memory, MiB |
|---|---|---|
| none | 3 of 3 | 148 to 158 |
| write buffers of 2 or 4 MiB, for 0.3 | 2 of 2 | 148 to 154 |
| a shorter queue for the disk, with or without those buffers or a larger share for the heap | 4 of 4 | 129 to 158 |
| those, and taking no more of the log with 2,000 slots waiting | 4 of 4 | 132 to 149 |
| a limit that is always 60 MiB higher | 0 of 3 | 124 to 158 |
| **a limit that stays above what is live** | 0 of 3 | 117 to 133 |

With the fix the node was ready after 0.7 to 6.6 s. In two more runs, which restarted any of the three, the longest wait was 11.5 s.

**Test.** `node.TestABacklogThatFillsTheHeapLeavesTheCollectorRoom`, which fails if the limit is not lifted. It tests the mechanism: the load above depends on the machine's speed.

**Cost.** A node whose heap is full of live data may hold up to 40 MiB of garbage beyond it. Each node reads one figure from the runtime ten times a second.
A node that is simply too slow for the load still stays behind.

**Second reading.** We read the change, and found no fault. We did not repeat the runs under load.
