# A backup of all folders took an old side's data

Status: fixed.

Found by a test of the backups on real processes, by someone who did not write them.

**How it showed.** One voter went on alone from an old disk, and restarted 36 times. `perch backup folder` on all three folders succeeded, without a write that two of them had.

**Cause.** A lineage keeps 64 runs. `Side.Agrees` took logs of one era to agree if one had dropped the slot in question.

**Fix.** Such logs do not agree, so the command refuses, and so does `--salvage`. A node's status now always has its lineage: it was left out while a majority ran, which is just how an old side sees itself.
Milestones would show this fork, but equal milestones prove nothing, so they are not used.

**Tests.** `replica.TestMergeRefusesLogsThatAreTooFarApartToCompare`, with the mutant `salvage/a_dropped_run_proves_nothing`.

**Cost.** A good folder that has missed over 64 ballots must be left out. A status is up to 7 KB longer.
