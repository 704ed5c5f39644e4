# A voter that needs two relays to reach the leader takes no writes

Status: fixed.

Found by a tester of [another fix](blind-detours.md), on real processes.

**How it shows.** Six one-way links among five voters were dead, and the leader paused. In two runs of four, a voter took over that another could reach only through two peers in a row.
That one's writes got `UNKNOWN` for the 6 s that were watched. The other three resumed in 0.4 s, and no answer was wrong. Four dead directions are enough, if the leader is already the wrong one.

**Cause.** A detour has one relay, and the choice of a leader does not ask whether every voter can reach it. That fix changed who is chosen in the tester's layout. Without it, another voter there took no writes before the pause.

**The fix.** Where no single peer reaches the other end, a message now goes through two in a row (`pickTwoRelays` in `peer/route`). Each hop takes it only from the hop before, and a removed name may be neither relay.
We did not place the leader by who can reach it. That would leave the voter's lease and receipts without a way to the others.

**Its limits.** The second relay is a voter. A node that needs three relays still takes no writes.

**The test** is `sim.TestR11AVoterTwoRelaysFromTheLeaderTakesWrites`, with the mutant `R11/two_relays`.
