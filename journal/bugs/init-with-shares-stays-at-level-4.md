# `perch init` left a new cluster with shares at feature level 4

Status: fixed.

Found by a tester of the operator's tools, on real processes. No release had it.

**How it showed.** With shares at the voters, the command succeeded and said nothing of the level. So none of level 5's fixes applied, and for an hour every demonstration with such a cluster tested level 4.

**Cause.** A repeated `perch init` must not raise an older cluster, so it raised only one at level 0. But founders with shares begin at level 4.

**Fix.** It also raises a cluster that had not started when the command began.

**Test.** `node.TestInitRaisesAClusterWithSharesToTheNewestLevel`.

**Cost.** One more survey.
