# An export with a long prefix stalled its import, and could not be mirrored

Status: fixed.

Found by a tester of shares and exports.

**How it showed.** With a prefix of 300 bytes, `perch import --mirror` was silent for a minute, and then failed with "pattern of 301 bytes is too long".

**Cause.** The search for extra keys turns the prefix into a pattern for `SCAN`, whose limit was 256 bytes. It took that error for one that another node might not give.

**Fix.** `SCAN` and `KEYS` take any prefix of a key with a `*` behind it. The limit is there for patterns that backtrack, which this one cannot. Neither command is in the log, so no feature level is needed. At a node of 0.11 the search fails at once.

**Not chosen.** A shorter pattern, with a filter in the command, would be refused to a user whose own prefix is long.

**Test.** `cluster.TestAnExportWithTheLongestPrefixIsMirrored`.
