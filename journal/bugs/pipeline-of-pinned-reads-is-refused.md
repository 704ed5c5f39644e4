# A pipeline of reads that were pinned to two regions was mostly refused

Status: fixed.

Found by a tester of reads, on real processes.

**How it showed.** With no fault, 3,000 `GET`s alternated between keys that were pinned to two other regions. About 1,900 got `NOLEASE` after 2.9 s.

**Cause.** No one node can answer such reads, so they go through the log together. That took only 48 in each write's time, as if each were of the largest value. Reads of due keys had a second copy of the rule, which looked at the sizes.

**Fix.** Both use one rule (`sequence.Queue.together`): up to 8,192 reads, of which 48 may be large. Every node does the work of those reads, as before.

**What is left.** A value of 1 KiB or more, or one that is not in the node's memory, counts as large. Thousands of such reads still run out of time.

**Test.** `cluster.TestAPipelineOfReadsThatArePinnedToTwoOtherRegionsIsAnswered`.
