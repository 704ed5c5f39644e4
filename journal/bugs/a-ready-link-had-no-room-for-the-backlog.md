# A link that was kept ready had no room for the backlog

Status: fixed.

Found on simulated time, when another change moved the one seed of `TestTheLinkFromTheNearestVoterIsReadyForTheLog`.

**How it showed.** Over TCP, a reader whose voter had frozen had the log again after 220 ms, and not 120, in three seeds of twelve. Horizons allow for about 127.

**Cause.** The nearest voter kept its link to that reader ready for the log's rate. But the first round trip carries what the reader lacks by then as well, which is about a round trip of the log more. Whatever did not fit waited for the next.

**Fix.** That link's TCP window is kept ready for twice the rate. Datagrams allowed for a backlog already, and are told the same rate as before.

**Test.** The same one, which now plays seven seeds. It passed 24 of 24. It has a mutant. Real TCP was not measured.

**Cost.** Twice as many fillers on one link for each region, up to the same 1,000 a second, where TCP would lose its window.
