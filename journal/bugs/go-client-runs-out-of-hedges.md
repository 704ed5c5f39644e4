# The Go client waited for a frozen region until its time-out

Status: fixed.

Found by the developers, when they repeated the tests beside load.

**How it showed.** Beside heavy CPU load, `compat.TestGoClient` paused both nodes of the client's region. Seven of its 16 counters then waited for the whole minute of their time-out, although the majority was running. It showed once in 20 runs.

**Cause.** We found this by reading, and did not trace that run. A call could be hedged only twice. A node is found to be silent only after an attempt has gone there, and a starved node can seem silent too.
So all three attempts could end up at frozen nodes, and nothing moved them again.

**Fix.** A call may be hedged once more for each second that it has waited. Only reads and writes under `ONCE` are hedged, so no answer changes.

**Test.** `client.TestACallWhoseHedgesAreSpentIsHedgedAgainEachSecond` fails without the fix. It checks the rule, and does not play the whole fault.

**Cost.** While nodes keep seeming silent, a waiting call is sent once more each second.
