# An edge that had to turn to a far region failed a pipeline

Status: fixed, for one move between regions that are 300 ms apart.

Seen in [a check from outside](../runs/outside-check-21.md#what-failed), while nodes were replaced on starved cores. Another tester then showed it on simulated time.

**How it shows.** Three regions are 300 ms apart, and the only node of the edge's region freezes. A pipeline of three pairs of `INCR` and `GET` is on its way. After 2.75 s its last commands get `NOLEASE` or `UNKNOWN`, though a majority is well.

| on simulated time, with regions 260 ms apart | slowest pipeline | errors |
|---|---|---|
| no fault | 1.3 s | none |
| every node is replaced | 1.5 s | none |
| the region's node freezes for 400 or 700 ms, again and again | 2.1 and 2.5 s | none in 20 s |
| it freezes for 900 ms, again and again | 2.75 s | in 38 runs of 38, sooner or later |
| it freezes once, for 9 s | 2.75 s | at two moments of six |

So the replacement is not the cause. Starved nodes freeze, and that is enough.

**Cause.** The commands have 2.75 s from their arrival. A trace of the edge's packets showed three needless steps in that time:

| step | cost | now |
|---|---|---|
| A line sent `HELLO`, and only then its other greetings. | One far round trip. | They go together. |
| A pipeline's last read waited for its writes, and was then sent, and perhaps forwarded. | One far round trip or more. | After a move, the log keeps it with the writes. |
| A pipeline's first write went alone, if its connection had not pipelined in the last second. The rest waited for its reply, which took 1.3 s in the freeze, and only then opened a line. | 1.3 s, and a write's time even with no fault. | A write with input behind it takes the line. |

The first alone mended the first of 65 moments of the freeze, but not the second. With the first two, 23 still failed, and with all three none.

**Rejected.** To give a pipeline its library's whole time-out would break the promise that 3 s covers any short one. A line that is kept open to a far node costs a connection for each of the edge's.

**What is left.** Nodes that freeze again and again can still use up the time, and TLS with a password takes more round trips. Neither was measured again.

**Test.** `cluster.TestAnEdgeFailsNoPipelineWhenItMustTurnToAFarRegion`.
