# A restore to a time dropped a write that the keeper took as it woke

Status: fixed.

Found by a test of the operator's tools at c49dba51, by someone who did not write them.

**How it showed.** The voter on duty paused for 2 to 3 s. Its next write was dated 150 ms late, and a restore to a time 50 ms after the reply lacked it.

**Cause.** `Link.Lateness` took 250 ms off a reading's doubt, where `NotTooEarly` takes off 125. The skew also left out that such a node dates some writes early.

**Fix.** Both use one slack, and the doubt counts both ways for a write that states a near deadline. For all writes, that refused restores which a test rightly demands.

**Test.** `replica.TestTheSkewCoversTheDatesOfAKeeperThatWakes`.

**Cost.** After a pause, more restores name positions to choose from.
