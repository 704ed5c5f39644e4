# A late leader was asked for more copies of the log

Status: fixed.

Found in a run on 30 machines, at 275,000 writes a second.

**How it showed.** The leader sent seven copies of the log, where five are needed, and half of the nodes had it half a second late.

**Cause.** A region took a second copy only while most other voters were current. That is always so, since a slot is chosen only once most have it.

**Fix.** A region's first reader [times the voters against the leader's own reports](../larger-slots.md#one-copy-for-each-region).

**Test.** `sim.TestAFullLeaderSendsEachRegionOneCopy`, and the two tests after it. Each has a mutant.

**Cost.** For 12 to 25 s after the leader was last full, a region whose voter is slow or frozen takes the log from another voter. On `kestrel` that is 8 to 80 ms later.
