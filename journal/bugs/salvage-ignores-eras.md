# `perch backup --salvage` could copy the side that a forced recovery had left out

Status: fixed.

Found by the developers, who had noted it before this list of bugs was begun.

**How it showed.** A voter had 100 writes that a recovery on an old disk went on without. With that voter and one of the recovered ones running, the command copied the first,
and so lacked every write since the recovery.

**Cause.** `salvageSource` compared only how far the nodes had saved. Slots of different eras cannot be compared.

**Fix.** A node's status has its era, and how much that kept. The command passes over a node whose era another has replaced (`replica.Side.Replaces`). A recovery that chose
nothing replaces nothing. The command names each node of another era, and says how to get its writes.

**Tests.** `admin.TestSalvagePassesOverTheSideThatARecoveryLeftOut`, with the mutant `salvage/replaced_side_is_passed_over`, and
`node.TestBackupsOfAForkedClusterTakeTheSideThatWentOn`.

**Cost.** Two more fields in a node's status, `era` and `kept`.

**Second reading.** A recovery may choose only slots that it found, and then be overruled by the old era. Given the status of such a node and of one that went on, the command took the first.
[The same mend](backup-folder-across-eras.md) covers it, and the test has the case.

**Third reading.** The command still guessed in two cases: by rank if two recoveries had both written, and by length if the old era had risen. After an old disk either guess can be the lost side.
It now refuses unless every node that it does not pass over is known to share the log that it copies, and points to the folders and to `--node` (`TestSalvageDoesNotGuessWhichSideServedLast`, mutant `salvage/no_guess_from_statuses`).
The case of the risen era moved to that test from the other, which demanded the guess. The cost is a refusal also beside a running node that has missed two recoveries on good disks.
