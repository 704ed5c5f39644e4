# Pruning deleted what a long restore was about to read

Status: fixed.

Suspected in a review of c38c3840, and then shown on real processes.

**How it showed.** With `keep` at 3 s, `perch backup extract` was paused for 14 s. It failed, and its point could never be restored again.

**Cause.** The node on duty knew nothing of the restore.

**Fix.** A restore stores a small *hold* at the location, renews it each minute, and removes it at its end. Pruning spares all from that full backup on. The hold of a killed restore lapses after an hour, by the location's clock.

**Tests.** `rebuild.TestPruningSparesWhatARestoreIsReading` and `TestTheHoldOfAKilledRestoreLapses`, each with a mutant; `TestARestoreNeedsNoRightToWrite`.

**Cost.** One more listing for each pruning. A restore now writes to the location, if it may.

**A restore that may only read** has no hold. Since 0.12, objects stay a seventh of `keep` longer than they must, so such a restore of any point within `keep` has that long: a day, by default. That costs about one more full backup and its log. While backups fail the vault may be full, so then they are pruned on time. `keeper.TestPruningLeavesAllThatTheRetentionNeeds` now expects that backup, as does the test of a clock that jumps.

**What is left.** Such a restore that takes longer, or reads a point from before `keep`, has only its warning. Earlier releases ignore holds. A pruning that is already under way goes on. Other timelines are never pruned, on purpose: each may hold the last copy of some writes.
