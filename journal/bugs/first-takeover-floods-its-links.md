# The first takeover floods its links

Status: open.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it showed.** The log filled a third of links with 24 Mbit/s and 30 ms of queue. After the leader paused, no write succeeded for 1.2 to 1.5 s. With UDP blocked that was 0.6 to 0.7 s.

**Cause.** The pacer assumes that a link carries `FirstRate`, 168 Mbit/s, unless it has been full in the last minute. Links between followers have not, so the new leader's backlog overflows their queues.

**Test.** `datagram.TestANewLeaderDoesNotFloodALinkThatWasNeverFull` is expected to fail. It shows the overflow on one path, and does not time a whole takeover. In 50 ms the sender offers 2.8 times what the link and its queue take.

**What is left.** With a `FirstRate` of 21 Mbit/s the test passes, and the real takeover took 0.6 s. That only moves the flood to narrower links, and slows a backlog on wide ones.
