# A takeover is slow just after the standby's narrow links heal

Status: fixed.

Found by a test of promise 5 on real processes, by someone who did not write the transport.

**How it shows.** Three voters are 300 ms apart, with a reader each and a log of 2 MB/s. The standby's links carry 1 Mbit/s for 5 s, and are mended. The leader pauses 0.5 to 5 s later.
In four trials of five, writes at some nodes or all resumed after 1.75 s to over 4.5 s, and up to 300 failed. Without the narrowing they took 0.9 s.

**Cause.** Traces of real processes showed that the pacer still held the narrow capacity, in three ways.
1. A [sounding](brief-loss-throttles-the-next-leader.md) waits 2 s after the last back-off, and then takes four round trips or more.
2. A link was sounded only while it carried under half of what was expected. Nothing is expected of most links of a reader, or of a link to the leader. So the takeover even stopped a sounding halfway.
3. A backlog raises the limit by only 20% a second, since the rate is always near the best that the link has delivered. After an overflow it grows as CUBIC does, which is slower at first.

**What is mended.** The second, and much of the third. Whatever is expected, a link is now sounded once after a back-off, if it is quiet or delivers 1.5 times its earlier best. A sounding that has begun goes on (`sounder.mayHaveWidened`).
These tests of `peer/datagram` failed before. They use its simulated link, since the cluster's simulator has no pacer.

| test | before | now |
|---|---|---|
| `TestAQuietLinkIsFoundToHaveWidened` | 1.5 s | 0.1 s |
| `TestABacklogSpeedsUpOnALinkThatHasWidened` | 14 s | 3.8 s |
| `TestATakeoverDoesNotEndASounding` | 6.7 s | 0.8 s |

On real processes, three pauses at 2 to 4 s after the healing took under 1 s. One at 1 s took 2.1 s, and a reader got no write through in 4.5 s.
The pacer does not explain that trial: the voters' links were open before the pause, and the reader's 0.7 s after it. So there is a further cause, which was not traced.

**Cost.** One more sounding after a back-off, of up to about 400 KB.

**The second fix.** That left a takeover within about 3.5 s of the healing. A full link now has [a window that keeps a short queue standing](../log-transport.md), and sees it vanish one round trip after the healing.
In `datagram.TestANewLeaderUsesALinkThatHasJustWidened`, a new leader's backlog took 2.4 s, and now takes under 0.3. A link that has no queue, such as a policed one, still takes about 2 s to be found wide.

**What failed.** The wait of 2 s was kept, since [soundings without it misjudged full links](brief-loss-throttles-the-next-leader.md).
- Sounding every link that carries under 40% of its capacity failed two tests of links that are really narrow. One was offered 1.49 times what it carried, and on the other the log's p99 rose from 5 to 75 ms.
- Sounding any link that is not tight, with faster growth beyond its earlier best, passed the tests. But it cut BBR's share of one full link from 52 to 36%, and halved a backlog's time only.
