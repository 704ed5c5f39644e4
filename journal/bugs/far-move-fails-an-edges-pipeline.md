# An edge that must turn to a far region fails a pipeline

Status: open.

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

**Cause, by reading.** The edge finds the node silent, opens a line to another region, and sends the pipeline again. Each step now costs a round trip between regions, and the commands have only `profile.AnswerBy` from their arrival. The steps were not timed apart.

**What was considered.** A line that is kept open to a far node would save the handshake, at the price of a connection for each of the edge's. A pipeline could be given its client's whole time-out, where today only waits and long pipelines get that. Neither was built.

**Test.** `cluster.TestAnEdgeFailsNoPipelineWhenItMustTurnToAFarRegion` is expected to fail. It failed at its first moment in 24 runs of 24.
