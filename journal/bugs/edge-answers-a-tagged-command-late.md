# An edge took 5.5 s over a login's first `TAGGED` command in an outage

Status: fixed.

Found by a test of the edge on real processes, by someone who did not write it.

**How it showed.** With all nodes frozen, that command's error came after 5.5 s, in place of 2.75 s. Nothing was lost or repeated.

**Cause.** Tagged commands have a Go client of their own. The first spent its time waiting for that to connect, and then got as much again.

**Fix.** A tagged command that arrived before such a wait ended keeps the deadline of its arrival.

**Test.** `edge.TestTheWaitForTheClientOfTaggedCommandsCountsTowardsTheirDeadline` has a mutant.

**Cost.** None.
