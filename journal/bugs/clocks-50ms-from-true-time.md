# Two readers whose clocks erred in opposite ways gave stale reads, and said that all was well

Status: fixed.

Found by the review that listed the bugs of 580e070.

**How it showed.** With `max_clock_offset = "50ms"`, one reader's clock was 45 ms ahead and another's 45 ms behind. Nearly every read at the second missed a write that the first had just acknowledged.
Every node called its clock good.

**Cause.** There were two. The setting bounds the distance between two clocks, but the documents gave 50 ms as its example, which is too little for clocks that are each within 50 ms of true time.
And readers measured only voters, so nobody noticed that the two had broken the bound.

**Fix.** The documents now give `"100ms"` for such clocks. A reader also tells each voter what it has measured of that voter's clock, and the voter says whether another reader is too far from that
(`clocktrust/readers.go`). Of two such readers, any that is over half the bound from that voter ([at first, from the voters' median](simulator-excuses-clocks.md#the-rest-of-the-excuse)) stops relying on its clock, and raises the usual alert.

We did not take the simpler rule that every reader over half the bound from the median gives way. It would slow, and raise an alert for, a reader that keeps the promise while the voters are at its other end.

**Test.** `TestR9ReadersAreComparedWithEachOther`. Its three cases that break the promise failed without the fix. The other two keep the promise, and no node may give way.

**Cost.** Three more numbers in a reader's renewal, and one in a grant. An excess within the margin of the two measurements still goes unnoticed, as it does between voters.

**Second reading.** The fix raised false alarms. A voter that freezes answers late, and a reader passed that skewed measurement on with the margin of a good one. Readers that kept the promise then
gave up their clocks for a moment, and logged that these were wrong. A measurement from an unsteady link now carries half its round trip as further margin, so two readers are compared less finely while their links are unsteady.
`TestR9AFreezingVoterSetsNoReadersApart` failed without that.
