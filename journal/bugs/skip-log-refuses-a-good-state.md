# `perch backup folder --skip-log` refused a good state beside a snapshot that had just begun

Status: fixed.

Found by a tester of the operator's tools, on real processes.

**How it showed.** A node was killed as it began to take a snapshot, and its log was damaged too. In 3 of 38 trials the command failed with "state-1 has no write-ahead log", although `state-0` was good.

**Cause.** Without the log, the command takes the latest state that has a checkpoint, and refuses if a later one does not open. The node had been killed while it created that one.

**Fix.** A later state that has no table file is passed over, since nothing of the snapshot had arrived (`isJustBegun` in `store/salvage.go`).

**Test.** `store.TestACopyWithoutTheLogTakesTheLatestWholeState` has the case, and fails without the fix.

**Cost.** If an installed snapshot has lost all its tables, and the state before it is still whole, the command now takes that older state.
