# With other links cut, a pause of the leader stops writes for over a second

Status: partly fixed.

Found by a tester of the core, on real processes.

## How it showed
One or two links between voters that did not lead had been cut for 3 s when the leader paused. Promise 5 allows writes 1 s to resume. No answer was wrong.
These are the waits at the slowest node, in ms, in three geographies of `perch dev`. The simulator's are from six trials each.

| geography | links cut | real processes | simulator | simulator, with attempt 1 |
|---|---|---|---|---|
| `wide` | none | 725 to 749 | 713 to 744 | 713 to 744 |
| `wide` | euw–aps, euw–syd | 1,067 to 1,088 | 1,023 to 1,046 | 948 to 973 |
| `wide` | euw–aps, aps–syd | 1,213 to 1,224 | 1,199 to 1,218 | 998 to 1,014 |
| `wide` | euw–sae, aps–syd | 1,165 to 1,267 | 1,144 to 1,171 | 959 to 973 |
| `kestrel` | usw–euw, usw–apn | 949 to 1,037 | 947 to 1,014 | 771 to 795 |
| `far` | any one; euw–sae in the simulator | 1,064 to 1,120 | 1,028 to 1,052 | 1,028 to 1,051 |

With euw's two links cut, aps and syd were late too, although they and sae were a majority with all its links.

## The causes
**The detour stops with the leader.** `detourLength` in `internal/replica/relay.go` prefers the shortest way round a dead link (R11). That usually runs through the leader, which is placed centrally.
When the leader pauses, the two ends lose each other until they have found it silent and taken another way.
Attempt 1 changes only the choice of the detour, and saves about 70 to 220 ms with two links cut, which confirms this.

**A detour is longer.** On `far`, a takeover needs about 0.9 s with no link cut. The cut of euw–sae takes it past 1 s although that detour does not run through the leader.

## What was tried
None of these ends the misses alone. All were run only in the simulator.

1. Rank the leader behind other healthy peers in `detourLength`, and have `route` leave a detour through it when another is usable.
2. While a detour runs through the leader, send each control message through a second peer too.
3. Attempt 1, and a second copy of the control messages on every detour.

We cut each link and each pair of links among the four voters that did not lead, with two trials each. The table has the trials that took over 1 s, and the longest wait in ms.

| geography | links cut | trials | as it is | attempt 1 | attempt 2 | attempt 3 |
|---|---|---|---|---|---|---|
| `kestrel` | one | 12 | 0; 867 | 0; 706 | 0; 709 | 0; 683 |
| `kestrel` | two | 30 | 2; 1,014 | 0; 831 | 0; 942 | 0; 931 |
| `wide` | one | 12 | 0; 865 | 0; 899 | 0; 854 | 0; 864 |
| `wide` | two | 30 | 13; 1,223 | 4; 1,021 | 6; 1,073 | 6; 1,112 |
| `far` | one | 12 | 12; 1,058 | 12; 1,048 | 12; 1,046 | 12; 1,051 |
| `far` | two | 30 | 30; 1,349 | 30; 1,204 | 30; 1,201 | 30; 1,203 |

Attempt 1 is the place to start. It changes four lines. With it, 55 simulator tests of detours, takeovers and R11 passed unchanged, among them 200 seeds of `TestProgressWhileFaultsLast`.
It makes ordinary writes slower for as long as the links are cut: with euw's two links cut on `wide`, the slowest went from 328 to 403 ms.
It can also slow a takeover: with only euw–aps cut on `wide`, the longest wait went from 812 to 858 ms.

## The fix
Attempt 1 is now in `peer/route`, at the cost given above. Voters also [say at once that they miss the leader](../paths.md#a-wait-and-a-trip-that-overlap), which saves 50 to 80 ms. The same sweep, before and after both:

| geography | one link cut: before | after | two links cut: before | after |
|---|---|---|---|---|
| `kestrel` | 0; 867 | 0; 677 | 1; 1,012 | 0; 771 |
| `wide` | 0; 862 | 0; 843 | 12; 1,223 | 0; 954 |
| `far` | 12; 1,054 | 0; 981 | 30; 1,338 | 30; 1,125 |

`TestLeaderPausesWhileOtherLinksAreCut` in `internal/lab/sim` passes, and has a mutant for each change.

## Two cuts at one voter
One follower then has all its links, and the leader ranks it first, since detours lengthen the others' round trips. To count dead links too gained nothing, and was taken out. The voter behind the cuts hears of the takeover a trip after the others.
So once it has lost the leader, it sends its writes to the first backup unasked (`Foreseen`), as a reader does. That binds it to nothing, and a wrong guess costs a resend.
Seven trips become six. In 24 simulated trials on `far`, the other three voters resumed within 975 ms, and that voter after 981 to 1,002. `TestTheVoterWithAllItsLinksTakesOver` failed before.

## What is still open
**That voter has no time to spare.** The paused leader's last renewal takes 150 ms to arrive, and its grant lasts 480, to which the grantor adds 50 (R1).
The voter must hear from a majority that it has ended (R5), and one of those reports takes a detour of 300 ms. That is 980 ms.
In 22 more trials it resumed after 971 to 1,007 ms, and four missed. `TestTheVoterBehindTwoCutsResumesWithinASecond` shows that, and is expected to fail.

**Two cuts that share no voter** leave no follower with all its links. The new leader's own writes then resume after 1,117 to 1,128 ms, and the other three voters' within 976.
The leader's last message, the voters' word to each other and their promises take three trips. The write must then reach the holder behind the new leader's dead link, and its receipt come back, which takes four.
Seven trips are 1,050 ms, with no patience at all. To save one, a voter would have to replace the leader on its own word, so that any cut link cost a takeover, or a node on a detour would have to hold no lease.

`TestFarLeaderPausesWhileTwoOtherLinksAreCut` shows that, and is expected to fail.

A test of c38c3840 on real processes knows the first case as `two-cut-links-slow-a-takeover`. It showed 1.13 to 1.16 s, and now shows 0.98 to 1.01.
