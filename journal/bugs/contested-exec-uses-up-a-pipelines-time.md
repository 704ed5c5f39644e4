# An `EXEC` that waited for another connection's watch used up its pipeline's time

Status: fixed, for this pipeline, at up to 400 ms between regions.

First seen while nodes were replaced: an `EXEC` took 2.5 s, and two reads behind it got `NOLEASE` from their edge. The replacement is not needed.

**How it shows.** A connection watches a key, and stays open. The key changes. A new connection from the same address sends a pipeline: `INCR`, a transaction on that key, `KEYS` and `GET`.
The `EXEC` is [rightly stopped](../lost-watches.md). But the client seems to have a time-out of 3 s, so the edge answers all within 2.75 s.

| round trip between regions, on simulated time, with no fault | the pipeline took | errors besides `EXECABORT` |
|---|---|---|
| 100 ms | 1.3 s | none |
| 200 ms | 1.9 s | none |
| 300 ms | 2.7 s | none |
| 350 ms | 2.75 s | `UNKNOWN` for the `EXEC`, and `NOLEASE` for both reads |
| 400 ms | 2.75 s | `NOLEASE` for both reads |

**Cause, by reading.** Each try of the `EXEC` goes through the log. The 750 ms of `contestTime` begin with the first try's reply. One try may straddle their end, and the last comes after that.
So the `EXEC` takes 750 ms and up to three writes' time, and the node does not know the edge's deadline. No answer is wrong.

**Fix.** The pipeline's first write also [went alone](far-move-fails-an-edges-pipeline.md), which cost the rest a write's time. It now takes the line with them. The `EXEC` waits as long as before.

**Rejected.** Leaving out the try that would straddle the end saves one write's time, and delays an innocent `EXEC` by as much. A shorter wait stops more innocent ones.

**Test.** `cluster.TestReadsBehindAnExecThatWaitsForAnothersWatchAreAnswered`.
