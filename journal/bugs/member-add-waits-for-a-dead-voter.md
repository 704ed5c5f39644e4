# `perch member add` waited without end for another voter that was gone

Status: fixed.

Found by a test of the operator's tools by someone who did not write them.

**How it showed.** Three of five voters were recovered. The operator removed one dead voter, and added a new one. The command said again and again that the other dead voter might not know of the newest members, and never ended.

**Cause.** The leader was right to refuse: see `roster/growth.go`. It had restarted, and so had never heard what that voter's disk holds. But the command waited for any refusal as it does for a node that is catching up, with no bound.

**Fix.** After 30 s of that refusal the command fails, and says which voter to start or remove. The new node stays a reader, and a second run promotes it.

**Test.** `admin.TestAnAddWaitsLongForItsNodeButNotForAnAbsentVoter`.

**Cost.** If that voter returns after more than 30 s, the command must be run again.
