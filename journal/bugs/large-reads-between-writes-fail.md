# At an edge, large reads between a pipeline's writes fail with no fault

Status: open.

Seen by a tester of the edge, and traced by another.

**How it shows.** One pipeline has 8,000 pairs of `INCR` and a `GET` of 100 KB, at a node with 512 MiB. From 17 to 33% of the reads get `NOLEASE`. At a24aee12 it was 46 to 68%. Every write is applied once and gets its reply, and no answer is wrong.

**Cause.** A read between two writes goes through the log (R27), and its reply's size is not known until it has run. In a trace of two such pipelines:

1. The node applied them faster than the edge took their replies. It ran out of room, and gave one read `UNKNOWN`.
2. The edge sent the 13,650 unanswered commands again.
3. The log had kept only as many long replies as the user's share holds. The other 2,011 repeats got `REPLYLOST`, and 2,382 in the second pipeline. Those were exactly the reads that failed.

They cannot run again, since they would show later writes. The error used to say that the read's node was lost. It now names the cause.

**What was considered.** The edge could limit how many such reads are on a line. It knows no sizes in advance, so a safe limit is some tens, and each batch would cost a write's round trip. Long pipelines of small reads would then run out of time. A limit that follows the sizes of earlier replies might serve both. Neither was built.

**Test.** `cluster.TestLargeReadsBetweenAPipelinesWritesAreAnswered` is expected to fail.
