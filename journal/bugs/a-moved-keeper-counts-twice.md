# A keeper that changed its replica during an audit counted twice

Status: fixed.

Found by reading, when [audits of replicas](../cuts.md#audits) were built. It has not shown on real processes.

**How it would show.** A keeper with an altered value gives its sums to its voter. It then passes to another replica, or is promoted, and the same sums speak for a second voter. The two outvote a healthy third.

**Cause.** A voter asked the nodes that were its keepers at that moment, and each voter's moment differs.

**Fix.** An audit keeps the replicas as of its own slot, on which all nodes agree (`store.newAudit`). Sums from a node that was not this voter's keeper then count as no source, as a copy's do. So do the own sums of a node that was another's keeper.

**Test.** `store.TestANodeThatChangesItsReplicaDuringAnAuditCountsOnce`, with two mutants.

**Cost.** Such a voter can outvote nobody on those bins until the next audit. Differences are still reported.

**Rejected.** To void the audit at any change of the replicas would lose hours of reading, and a voter can ask for sums before its store has heard of the change.
