# Lexical ranges missed members, and removed others

Status: fixed.

Found by a test of the commands by someone who did not write them.

**How it showed.** In a sorted set of ten dates whose scores rose with their names, `ZREMRANGEBYLEX` removed nine members where Redis removes two.

**Cause.** The name was sought under the first member's score, so every member with a higher score counted as above it.

**Fix.** From feature level 1, a set whose scores differ is searched by rank, comparing names. If names do not rise with scores, Redis leaves the result unspecified. `ZREMRANGEBYLEX` then refuses rather than remove a member outside its range.

**Tests.** `kv.TestLexicalRangesAmongScoresThatDiffer`.

**Cost.** A few more seeks for any lexical range, and about 2 log n if scores differ. A `ZLEXCOUNT` that goes through the log is now rehearsed.
