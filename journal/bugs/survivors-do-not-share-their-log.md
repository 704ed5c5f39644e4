# Voters without a majority leave the last writes on one disk

Status: fixed, for a survivor whose process has kept running.

Found by [a rerun of old demonstrations](../runs/testing-demonstrations-19.md), on real processes.

**How it showed.** Three voters of five were lost, and a survivor that was behind stayed at slot 13 of 64. The last acknowledged writes then had one copy until an operator acted. Release 0.10 had copied them.

**Cause.** A node [gives its log only on a majority's word](../missed-removals.md), since it may have missed the removal of a name whose key is stolen.

**Fix.** Without that word it still feeds a process that its own log shows to have joined. A thief's process has not. A removed process that still runs gets only slots from before its removal was chosen here, which it was sent anyway.

**What stays.** A survivor that has restarted, or needs a snapshot, waits for a majority in reach or for `perch recover`. It has a member's key, an old disk and a new process, and so does the thief of `sim.TestR15ANodeThatMissedARemovalSendsNoLog`. No message can tell them apart.
To feed both fails that test, as the mutant `R15/no_log_without_a_majoritys_word` shows. We keep the secrecy, which the manual promises, over a second copy after the loss of a majority, which it does not. `perch backup folder` takes all survivors together.

**Cost.** A thief with a program of its own could pose as the joined process. It could already forge the majority's word.

**Test.** `sim.TestR15SurvivorsWithoutAMajorityStillShareTheirLog`, and its mutant.
