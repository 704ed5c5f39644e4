# A voter that needs two relays to reach the leader takes no writes

Status: open.

Found by a tester of [another fix](bug-blind-detours.md), on real processes.

**How it shows.** Six one-way links among five voters were dead, and the leader paused. In two runs of four, a voter took over that another could reach only through two peers in a row.
That one's writes got `UNKNOWN` for the 6 s that were watched. The other three resumed in 0.4 s, and no answer was wrong. Four dead directions are enough, if the leader is already the wrong one.

**Cause.** A detour has one relay, and the choice of a leader does not ask whether every voter can reach it. That fix changed who is chosen in the tester's layout. Without it, another voter there took no writes before the pause.

**No fix was tried.** Either change is large: longer detours, or placing the leader by who can reach it.

**What to do.** Mend a link, or use `perch leader move`.

**The test** is `sim.TestR11AVoterTwoRelaysFromTheLeaderTakesWrites`, which is expected to fail.
