# An interrupted `perch member remove` never succeeded when repeated

Status: fixed.

Found by a test of the operator's tools at c49dba51, by someone who did not write them.

**How it showed.** The manual says to repeat the command until it succeeds. Once it had taken effect, each repeat failed with "is not a member".

**Cause.** The command could not tell a removed name from a misspelt one.

**Fix.** The status has the removed names. A repeat succeeds once the removal is saved.
A repeated `init` or `restore` still fails at a cluster that has started, since success would say that it holds only what the command put there.

**Test.** `sim.TestARemovalIsOnDiskWhenARepeatFindsNoMember`, which used to demand the failure.

**Cost.** None.
