# The first takeover floods its links

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** The log filled a third of links with 24 Mbit/s and 30 ms of queue. After the leader paused, no write succeeded for 1.2 to 1.5 s. With UDP blocked that was 0.6 to 0.7 s.

**Cause.** The pacer assumed that a link carries `FirstRate`, 168 Mbit/s, unless it had been full in the last minute. Links between followers had not, so the new leader's backlog overflowed their queues.

**Fix.** A link that stands by for the log is measured (`peer/datagram/sounder.go`). The sender sends a train of empty packets, and lengthens it until it takes about 10 ms to pass. A backlog then starts at nine tenths of the best of several measures.
The format of packets is the same. A node of an earlier release reports less often, so links to it are measured more coarsely.

**Tests.** `datagram.TestANewLeaderDoesNotFloodALinkThatWasNeverFull` offered 2.8 times the link's room, and offers 0.6. `TestANewLeaderFillsANarrowLinkAtOnce` has 5 to 100 Mbit/s, and six of its nine cases failed before.
`TestSoundingsAreCheap` and `TestNoiseDoesNotMakeAWideLinkSeemNarrow` hold the other side. On real processes, writes now resume after 0.6 to 0.7 s.

**Cost.** Each link that stands by carries about 1% of the log's rate, or one sounding in 30 s if that is more. On a narrow link a train delays reports by about 20 ms, and by 45 ms at 2 Mbit/s.

**Limits.** A link that has narrowed since its last sounding, up to 30 s ago, is still flooded once. So is one whose shaper lets a whole train through, or an uplink that several links share.
A queue of 10 ms or less can still overflow with a burst of parity, which costs a round trip.

**What failed.** A `FirstRate` of 21 Mbit/s only moved the flood to narrower links. A rate that grew from the measured width as fast as from a guess overflowed the queue before the first report came.
A sounding that met a light log found the link ample, and was trusted after the log had grown (`TestALinkThatWasAmpleIsSoundedAgainOnceTheLogGrows`).
