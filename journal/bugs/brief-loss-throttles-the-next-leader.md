# Brief packet loss between followers throttles the next leader

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Three voters took 8 MB of writes a second. The followers' link lost 20% of its packets for 2 s, and the leader paused 15 s later. Writes resumed after 1.9 s, or not within 10 s. Without the loss they took 0.6 s.

**Cause.** The pacer took what a lossy, nearly idle link delivered for its capacity, and remembered that for a minute. Only a backlog could raise it again, and slowly. The guard for idle links lapsed as soon as a large log was expected.

**Fix.** All of it is in `peer/datagram`, and changes only when packets leave.
- A link that stands by is [sounded](first-takeover-floods-its-links.md) soon after a back-off. If it is clearly wider than the remembered capacity, that is forgotten, whatever fault had caused it.
- A back-off that did not lessen the loss [is taken back](snapshot-crawls-on-a-lossy-link.md).
- The guard for idle links holds at any expected rate.

**Tests.** `datagram.TestLossThatHasEndedDoesNotThrottleANewLeader`: a backlog took over 2 s, and takes 0.3. `TestAFaultThatHasEndedDoesNotThrottleANewLeader` has loss of 12 to 80%, reordering, narrowed links and a cut, 5 s before the takeover.
Eleven of its 14 cases failed before. On real processes, writes now resume after 0.6 s.

**Limits.** A sounding takes four to six round trips. It waits 2 s after a back-off if the link still carries much of its supposed capacity. A takeover within that time meets the old limit.

**What failed.** Sounding right after each back-off misjudged links that really were full, since the lanes' own queue hid the train's. They were offered up to four times what they carried.
