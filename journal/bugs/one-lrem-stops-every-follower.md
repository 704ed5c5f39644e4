# One `LREM` stopped the followers of every prefix

Status: fixed.

Found by a tester of the limits, on real processes.

**How it showed.** An `LREM` of 60,000 elements took under 0.1 s, but reading its entry took over 100 s. Each retry took another of the node's few turns for pages, so followers of other prefixes got no reply.

**Cause.** To state a list's effects, the reader replays its edits on a sketch. That was a linked list, which each edit walked.

**Fix.** The sketch is a treap by rank (`effects/runs.go`). A cursor would have made one `LREM` linear, but not a script of many `LSET`s or `LINSERT`s, or pushes at both ends in turn.

**Test.** `effects.TestManyEditsInTheMiddleOfALongListAreReplayed` has 300,000 removals and 150,000 replacements, and takes under half a second. `TestASketchAgreesWithTheWholeList` checks the tree against a slice.

**Cost.** A push in an entry takes logarithmic time to read, where it took constant time. Nothing that is logged changes.
