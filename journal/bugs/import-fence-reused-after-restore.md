# An import reported success with wrong keys, because a restore gave its fence number out again

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** An import was still alive when the operator restored a backup from before it, and began another. The second ended with status 0, and 14,040 of its
40,000 keys held the first one's values. In the simulator, a forced recovery that lost the fence's advance did the same.

**Cause.** A fence counted in ones. The restore set it back from 1 to 0, the second run advanced it to 1, and both runs then wrote under 1.

**Fix.** An import advances its fence by a random step of up to 2³², with the new command `FENCEBY lane number step`. It needs no knowledge of restores or recoveries.
`FENCE` could not take the step as a third argument: logs may hold such commands, which were refused, and they must replay as they first ran.

**Tests.** `sim.TestAnImportFromBeforeALossyRecoveryCannotWriteIntoTheNext`, with the mutant `import/fence_takes_a_random_step`, and `kv.TestAFenceAdvancesByAStep`.
`sim.TestAnImportThatDozedThroughAnotherWritesNothing` now delays `FENCEBY` where it delayed `FENCE`.

**Cost.** One more command. Two runs on either side of a restore still draw the same number once in four billion times. This `perch import` needs nodes that know `FENCEBY`.

**Second reading.** We went through restores from before, during and after a run, and a step that arrives late, and found no fault. A run that outlives a restore is also stopped by its check of the log's id.
