# With a cut link and a second bad one, a leader that serves no majority is kept for too long

Status: fixed.

Found by a tester of the fixes to takeovers, in the simulator.

**How it showed.** Of 799 random cuts of links, three stalled writes for clearly longer than before 47e4e4e. In each, one voter was cut off from some others, and links of the leader then failed too. No answer was wrong.

| case | what was left | stall before 47e4e4e | now |
|---|---|---|---|
| `log_to_two` | three healthy voters of five, 160 ms apart | 0.7 s | 1.1 s |
| `chain` | four voters of five, each linked only to the next | 1.9 s; 13 s in one seed of four | 13 s, in two seeds of four |
| `bare_majority` | three voters of four, with one link cut and another that carries no log one way | 2.6 s | all the 16 s that were watched |

**Cause.** [The fix for a bare majority](bare-majority-changes-ballots-for-ever.md) counts a voter as served if it hears a voter that hears a majority (`hearsRelay`), whether or not that detour works.
Without that clause, the first and third cases pass. We kept it, since its bug stopped all service after one cut link and one pause, and these need two bad links or more.

**What was tried.** We trusted a detour only until the ballot had served a majority without one, 2 s or more after it began. That mended the first two cases, and not the third.
But a bare majority with a detour then did not settle in one seed of `TestR11BareMajorityWithADetourSettles`, which is the older and worse bug. So we did not keep it.

**The fix.** A voter that hears only a relay counts as served only while it keeps up with the log, which shows that its detour works. `chain` needed [detours through two peers](voter-two-relays-from-the-leader.md).

**What no leader can mend.** In `bare_majority`, one of the three voters gets no log from anyone, and every majority needs it. So there is no healthy majority. Writes get through only as the lead goes round,
because short promises travel with the reports. They pass the test's 3 s again, as before 47e4e4e, but that is no service to rely on. Mend one of the links.

**The test** is `sim.TestAVoterThatHearsOnlyARelayMakesNoMajorityForTheLeader`, with the mutant `stalls/detour_must_bring_the_log`.
