# Recoveries that failed could fork the log, or lose a later write

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** In three ways, each after a recovery on an old disk:

- Two recoveries failed, and the voters then restarted by themselves. A reader answered `cheating` where its voters answered nil, for good.
- A voter caught up from a rival recovery and lost power. The writes that the cluster had lost then displaced an acknowledged one.
- The same happened with a pause in place of the power cut.

**The cause.** A node that catches up saves chosen slots under its present ballot. If it forgot that they were chosen, or had not yet noticed, they passed for proposals of that high ballot. `unbound` overlooked them, because they lay within `Kept`.

**The fix.** After a forced recovery a node takes such entries for chosen as it receives them, and syncs that with them (`chosenToRemember` in `replica/era.go`). `unbound` looks at every unchosen entry.
[Comparing the logs](../stranded-voters.md) has the details.

**The tests.** `TestR14CatchingUpInARivalRecoveryIsRemembered`, `TestR14CatchingUpInARivalRecoveryCountsAtOnce` and `TestR14ProposalOfAFailedRecoveryStaysInItsEra`, each with a mutant.

**The cost.** In a cluster that has had a forced recovery, a node that catches up saves its vote with each batch.

**Second reading.** We read the rules for what a disk remembers as chosen, beside the rule that a restart hears every voter, and found no fault. Four mutants now also accept the message of the fork detector.
That is as strict, since it is given only when two chosen logs of one era differ.
