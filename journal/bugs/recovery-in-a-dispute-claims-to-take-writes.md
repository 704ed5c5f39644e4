# A recovery in a dispute said that the cluster takes writes

Status: fixed.

Found on real processes, in a check of whether such a recovery still waits 30 s and fails. It does not.

**How it showed.** Two voters whose data differed were recovered. Both refused clients. The command gave a passing wait for leases as the reason, and ended with "The cluster has recovered, and takes writes."

**Cause.** It stops waiting once it sees a leader in a dispute, and had only one closing sentence.

**Fix.** Both sentences name the dispute. The command still succeeds, since it needs no repeat.

**Test.** `admin.TestARecoveryInADisputeDoesNotClaimToTakeWrites`.

**Cost.** None.
