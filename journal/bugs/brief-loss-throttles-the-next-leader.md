# Brief packet loss between followers throttles the next leader

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** Three voters took 8 MB of writes a second. The followers' link lost 20% of its packets for 2 s, and the leader paused 15 s later. Writes resumed after 1.9 s, or not within 10 s. Without the loss they took 0.6 s.

**Cause.** `limit.adjust` in `peer/datagram/pacer.go` takes what a lossy, nearly idle link delivered for its capacity, and remembers that for a minute. The limit grows only while it holds packets back, and `expect` is ignored meanwhile. `inherit` carries it into new sessions.

**Test.** `datagram.TestLossThatHasEndedDoesNotThrottleANewLeader` is expected to fail. A backlog takes over 2 s there, and 275 ms without the loss.

**What is left.** No fix has been tried. A link that was never full has shown no capacity. `perch leader move` meets the same limit.
