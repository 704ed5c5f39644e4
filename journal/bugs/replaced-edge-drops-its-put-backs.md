# An edge that was replaced in an outage dropped the pops that it owed

Status: fixed.

Found by a tester, on real processes of release 0.11.

**How it showed.** Ten pops got `UNKNOWN` in an outage of 15 s, and the edge got SIGUSR2. It exited in silence, and the jobs were gone.

**Cause.** It gave up once no put-back had ended for 2.75 s. In an outage none can.

**Fix.** An edge with a successor stays until its queues are empty, and one that is stopped waits 50 s: see [putting back](../putting-back.md). A queue belongs to a user, and so goes on under any of that user's passwords.

**Tests.** `cluster.TestAnEdgeWithASuccessorStaysUntilItsPopsAreBack` and `TestAStopOutwaitsAnOutageForItsPutBacks`. `TestAnEdgePutsBackUnderItsUsersNewPassword` has the rotation.

**Cost.** The old edge keeps its memory through the outage, and the new one cannot be replaced meanwhile.
