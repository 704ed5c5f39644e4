# A former leader's writes fail for seconds after its narrow links heal

Status: fixed.

Found by the review that listed the bugs of c38c3840, on real processes.

**How it shows.** The leader's links narrow to 1 or 2 Mbit/s for a few seconds, and another node takes over. Once they are wide again, the first node's own writes fail for 4 to 9 s. Other nodes' do not.

**Cause.** The pacer remembered the narrow width, and raised it slowly. A link that stands by for the log is [sounded](brief-loss-throttles-the-next-leader.md), which ends that. A follower's link to the leader is sounded only [once it is quiet, or has outgrown its best](takeover-is-slow-after-a-narrow-link-heals.md). In this test it is neither.

**The fix.** A full link now has [a window that keeps a short queue standing](../log-transport.md). The queue vanishes when the link widens, and the sender then goes straight back to the rate that it needed before.

**Test.** `datagram.TestALinkToTheLeaderCarriesItsWritesOnceItHasWidened`. On a simulated link, messages were 5.5 s late after the healing.

**What failed.** Soundings of busy links misjudged links that were really full.
