# A pipeline of reads that were pinned to two regions was mostly refused

Status: fixed.

Found by a tester of reads, on real processes.

**How it showed.** With no fault, 3,000 `GET`s alternated between keys that were pinned to two other regions. About 1,900 got `NOLEASE` after 2.9 s.

**Cause.** No one node can answer such reads, so they go through the log together. That took only 48 in each write's time, as if each were of the largest value. Reads of due keys had a second copy of the rule, which looked at the sizes.

**Fix.** Both use one rule (`sequence.Queue.together`): up to 8,192 reads, with [a bound on the large ones](large-reads-between-writes-fail.md). Every node does the work of those reads, as before.

**Test.** `cluster.TestAPipelineOfReadsThatArePinnedToTwoOtherRegionsIsAnswered`.
