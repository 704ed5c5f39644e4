# A script's own `NOAUTH` error failed its pipeline at an edge

Status: fixed.

Found by a tester of scripts, on real processes.

**How it showed.** A script replied `NOAUTH the session has expired`, and the edge's node froze meanwhile. The script and the write behind it got `UNKNOWN`, and the edge closed the connection.

**Cause.** The edge took the kept reply for a node's denial. The list of errors that a script may not forge lacked `NOAUTH` and `ERR forfeited`.

**Fix.** Only a node's whole text counts as a denial, which needs no feature level. From level 5, a script that gives that very text, or `ERR forfeited`, gets the usual prefix.

**Test.** `cluster.TestAScriptsOwnErrorPassesForNoOutcomeOfANode`.
