# An unreadable file of checksums stopped a sole voter

Status: fixed.

Found by a test of [the checksums of pages](misplaced-block-gives-wrong-values.md) on real processes, by someone who did not write them.

**How it showed.** Reads of one `.sums` file gave `EIO`. The node did not start, and advised restoring a backup, although all its data was sound.

**Cause.** A companion that is missing or damaged says nothing, but one that could not be read was an error.

**Fix.** It now says nothing too, in reads, links and copies (`pagesum.IsLost`).

**Test.** `pagesum.TestAnUnreadableCompanionCostsNoData`.

**Cost.** None.
