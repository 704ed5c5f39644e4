# A reader that became a voter during an outage of the backups kept no log for them

Status: fixed.

Suspected by a reading of the operator's tools, by someone who did not write them. Shown in a Go test, and not on real processes.

**How it showed.** The location could not be read, and a reader was promoted. It went on trimming its log. If the other voters then lost theirs, as when all are replaced in turn, the backups would get a gap that it could have filled.

**Cause.** A reader lets all of its log go, and only the reading of a heartbeat undid that.

**Fix.** Each round of the keeper first says what to keep, by the node's role and the last heartbeat that it knows.

**Test.** `keeper.TestAReaderThatIsPromotedInAnOutageKeepsTheLog`, with a mutant.

**Cost.** None beyond what every voter keeps. What it trimmed as a reader stays lost to it.
