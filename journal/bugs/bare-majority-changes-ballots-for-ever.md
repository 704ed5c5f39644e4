# A bare majority that went round a link changed ballots for ever

Status: fixed.

Found by a tester of the fixes to recovery, on real processes.

**How it showed.** Three of five voters ran, 200 ms apart. The link between two of them was cut, and syncs took 400 ms. After the leader paused for 2 s, no node served for the 35 s that were watched.
Ballots followed each other several times a second. A link that had been given up as too narrow did the same. Nothing was lost.

**Cause.** A voter suspects a leader that serves no majority, and does not count deaf voters as served (`leaderLacksMajority` in `internal/replica/suspicion.go`). A voter without a lease counted as deaf unless it heard a majority directly.
In a bare majority, neither end of a bad link does. This suspicion comes after about 0.5 s, however far patience has grown. So if a ballot needed longer than that to give leases, none ever did.

**Fix.** For this suspicion, a voter is not deaf if it hears a voter that hears a majority, or if it says that it goes round a link that trickles. Only the timing of takeovers changes. What is counted and chosen is as it was, and so are the formats.

**Attempts that failed.** Either half alone was not enough. A voter beside a cut link does not say that it goes round one. And if two voters give up their narrow links with the third, neither hears a majority directly.

**Cost.** At first, a voter that went round one link and then turned deaf counted as served until it suspected the leader itself. That held up a takeover for over 9 s, and [is fixed](deaf-voter-on-a-detour-keeps-the-leader.md). [Three longer stalls remain](relay-keeps-a-leader-without-a-majority.md).

**Limits.** The choice of a backup, and of who begins a restart, still counts only direct links.
Six of the tester's 1,493 simulated restarts, recoveries and heals did not end within 280 s before either fix, or after. All six are forced recoveries with narrow links and a disk that takes 0.5 to 1.5 s to sync. That is [another bug, partly fixed](recovery-never-ends-on-a-narrow-link-and-a-slow-disk.md).

**Tests.** `TestR11BareMajorityWithADetourSettles` and `TestR11BareMajorityOnNarrowLinksSettles` in `internal/lab/sim`. The first fails without its half of the fix. The other half is now held by `TestR11BareMajorityThatGoesRoundKeepsItsLeader`.
