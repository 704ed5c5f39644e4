# A sole voter took a missing count for zero

Status: fixed.

Found by a review of the manual, which admitted it. It was then shown on real processes.

**How it showed.** A sole voter crashed, and lost both the end of its log and the file `SYNCED`. In 7 tries of 13 it served without 10 of 20 acknowledged writes, and said nothing.

**Cause.** A count that was missing or damaged passed for zero, for the sake of releases that wrote none.

**Fix.** No crash takes that file or tears its sector, and a folder whose state or log has reached level 4 has been written by a release that keeps it. There a lost count now counts as a cut log (`Store.checkCount`): a sole voter does not start, and `perch backup folder` asks for `--skip-log`.
Whole copies do not stand in for the count, since the last batch may have been too large for one. A new folder syncs a count of zero, so that no power cut leaves it without one. Below level 4 nothing changes.

A voter with peers only warns. Its count is not synced, so nothing rests on it, and to hold that voter's log in doubt could keep the cluster from restarting by itself.

**Tests.** In `store`: `TestASoleVoterDoesNotStartWithoutItsCount`, `TestACopyOfASoleVotersFolderIsCutWithoutItsCount`, `TestAPowerCutLeavesNoNewFolderWithoutACount`, and `TestTheLogAloneShowsTheLevelThatNeedsACount`, with six mutants.
`TestADamagedMarkOrCountHidesNoLostWrite` expected a sole voter to start from its copies with a damaged count. The first of the new tests has its cases, and demands a refusal. The old one now checks the same copies at a voter with peers.

**What failed.** The first form asked only the saved state for the level. It passed its tests, and the demonstration still showed: that node crashes within half a second of `perch init`, when only its log has the level.

**Cost.** A sole voter whose log is whole but whose count is damaged no longer starts. `perch backup folder --skip-log` then gives a backup with all that the log has.
