# A takeover is slow just after the standby's narrow links heal

Status: open.

Found by a test of promise 5 on real processes, by someone who did not write the transport.

**How it shows.** Three voters are 300 ms apart, with a reader each and a log of 2 MB/s. The standby's links carry 1 Mbit/s for 5 s, and are mended. The leader pauses 0.5 to 5 s later.
In four trials of five, writes at some nodes or all resumed after 1.75 s to over 4.5 s, and up to 300 failed. Without the narrowing they took 0.9 s.

**Cause.** Traces of real processes show that the pacer still held the narrow capacity, in three ways.
- A [sounding](brief-loss-throttles-the-next-leader.md) waits 2 s after the last back-off, and then takes four round trips or more.
- A link is sounded only while it carries under half of what is expected. Nothing is expected of a link to the leader, so the takeover stops a reader's sounding halfway.
- A backlog raises the limit by only 20% a second, however long that goes on.

**Test.** `datagram.TestANewLeaderUsesALinkThatHasJustWidened` is expected to fail. A new leader's backlog takes 2.4 s, and 50 ms if the link was mended 3 s before. The cluster's simulator has no pacer, so this uses the simulated link of `peer/datagram`.
