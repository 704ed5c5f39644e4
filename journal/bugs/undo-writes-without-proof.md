# An undo took away later writes, or left damage, and mostly exited 0

Status: fixed.

Found by testers of the operator's tools and of plain use. Two of the cases were admitted in the manual.

**How it showed.**

| after the later export | the undo |
|---|---|
| A player bought the granted item by an `SADD` that replied 0. | removed it |
| The purchase had been trimmed from the log. | removed it, and then warned |
| A TTL was renewed, and the earlier export's had passed. | deleted the key |
| A TTL was renewed, and both exports' had passed. | left the damage, and named nothing |
| A pass was bought by `DEL` and `HSET`, or by `PERSIST`. | gave it the trial's TTL |
| A key was deleted and made again. | refilled it |
| A client set and removed a field while it ran. | brought that back |
| The cluster was restored to the middle of the deploy. | skipped the writes whose positions were used again |
| Another import superseded it. | went on writing |
| It was killed between a string's value and its TTL (from reading the code). | took its own write for a client's |

**Cause.** It wrote unless it recognised a later change, among the effects that it had read before its first script. It dropped each file's keys by that file's deadlines. Its scripts were under no fence, and it never asked whether the cluster's log was the exports'.

**Fix.** It changes a unit only with [proof that no later write has named it](../export.md#proof-before-each-write), and the script runs only while that proof holds. Any write that is not on a short list names all of its keys. Without the whole log, or with another, it refuses before it writes or stops another run.

**Tests.** `cluster.TestAnUndoAmidRandomWritesLosesNoneAndHidesNothing` plays random deploys and later writes, around an undo that is paused, killed and repeated. `TestAnUndoKeepsWhatWasWrittenSince`, `TestAnUndoKeepsWhatIsWrittenJustBeforeItsScript`, `TestASupersededUndoWritesNothingMore` and `TestAnUndoWithoutProofWritesNothing` have the cases. Each fails under some of the mutants `undo/`. The eight demonstrations are quiet.

Two tests held the old behaviour, and are replaced by stricter ones: that a write during the run is undone but named, and that a trimmed log only gives a warning.

**Cost.** It needs feature level 5, and exports have a new field from then on. A batch takes three writes' time in place of one. More keys are left and named.
