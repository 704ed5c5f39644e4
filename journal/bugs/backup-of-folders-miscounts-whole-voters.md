# `perch backup folder` left out its warning of missing voters

Status: fixed.

Found by reading, in a test of the operator's tools by someone who did not write them.

**How it showed.** The command did not say that a backup might lack acknowledged writes, if one folder had been set aside, or if the log added voters.

**Cause.** It counted a `damaged/` folder as its voter's whole disk, although that voter may have gone on with other data. And it counted only the checkpoint's voters.

**Fix.** Data that was set aside does not count. Each membership in the log needs enough whole folders too.

**Tests.** `node.TestABackupFromFoldersSaysIfItMayLackAcknowledgedWrites` and `TestABackupFromFoldersCountsTheVotersThatOnlyTheLogHas`.

**Cost.** The warning is needless if the voter never rejoined. A folder that was renamed still counts, like any old copy.
