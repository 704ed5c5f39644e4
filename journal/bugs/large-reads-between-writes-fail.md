# At an edge, large reads between a pipeline's writes failed with no fault

Status: fixed.

Seen by a tester of the edge, and traced by another.

**How it shows.** One pipeline has 8,000 pairs of `INCR` and a `GET` of 100 KB, at a node with 512 MiB. From 17 to 33% of the reads get `NOLEASE`. At a24aee12 it was 46 to 68%. Every write is applied once and gets its reply, and no answer is wrong.

**Cause.** A read between two writes goes through the log (R27), and its reply's size is not known until it has run. In a trace of two such pipelines:

1. The node applied them faster than the edge took their replies. It ran out of room, and gave one read `UNKNOWN`.
2. The edge sent the 13,650 unanswered commands again.
3. The log had kept only as many long replies as the user's share holds. The other 2,011 repeats got `REPLYLOST`, and 2,382 in the second pipeline. Those were exactly the reads that failed.

They cannot run again, since they would show later writes. The error used to say that the read's node was lost. It now names the cause.

**Fix.** The node limits the reads that are in the log together, since it knows which keys hold over 1 KiB (`server/largereplies.go`). Up to 32 KiB it goes by the keys' size. It takes a larger one for 1 MiB until one of the pipeline's has come, and then goes by the recent ones.
A first version took every such read for the largest recent one. A tester's pipeline of 2 KB reads, with one of 500 KB in 200, then ran out of time.
Reads of small keys are not limited at all. The same bound serves a node's own clients, and far reads.

**Cost.** A pipeline with over 48 reads of 32 KiB or more between its writes takes one write's time more, and a small node has room for fewer.

**Rejected.** A limit at the edge knows no sizes, so it would slow long pipelines of small reads too.

**What is left.** A pipeline whose replies jump from tens of KiB to megabytes can still outrun the guess, as can one that itself makes its keys large.

**Test.** `cluster.TestLargeReadsBetweenAPipelinesWritesAreAnswered` and `TestAFewLargeReadsDoNotSlowTheOthers`.
