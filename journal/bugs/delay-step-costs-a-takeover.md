# When all delays tripled at once, a needless takeover could time writes out

Status: fixed.

Found by the developers, with the simulator's random seeds.

## How it showed
In the simulator on `far`, every round trip grew from 300 to 900 ms in one instant. In seed 100 of `TestDelaysTriple`, six writes at one node failed. No answer was wrong.

## The cause
For 300 ms no message arrives anywhere. A voter excused its leader's silence by how overdue a majority's answers were. But a second rule had it ask for a new leader
when it heard no majority, and that rule had no such excuse. It fired a few milliseconds before the first late message came. At such distances the takeover takes 2.7 s, and a write may wait for 3.

## The fix
Both rules now have the same excuse (`stranded` in `watchLeader`). The second is there for voters that have restarted. Those answer again, which ends the excuse.
A suspicion binds a voter to nothing, so a later one can cost only time.

In 120 trials on `far`, the longest stall is now 1,377 ms, where a write takes 1,350. A cut of all links for 3 s no longer costs a takeover in the simulator.

## The tests
`TestAStepInAllDelaysFailsNoWrite` plays seed 100. `TestAStepInAllDelaysCostsNoTakeover` is its scenario. It has a step of 350 ms, and fails in every seed without the fix (mutant `stalls/general_silence_is_excused`).

## What the fix broke at first
A deaf voter no longer complained, so the others took it for one that the leader serves. In seed 699 of `TestProgressWhileFaultsLast`, a leader that reached no majority was kept for 9.5 s.
Voters now leave out a peer that says that it hears no majority, unless they have just been deaf themselves. `TestADeafVoterMakesNoMajorityForTheLeader` and `TestACutOfAllLinksCostsNoTakeover` hold the two sides.

## The cost
A voter that hears no majority says that it suspects the leader after 10 s, and not after 0.2 s. It refuses writes as soon as it did before.

**Second reading.** `TestAStepInAllDelaysFailsNoWrite` plays what it played while it was expected to fail. A voter that hears most others only through a detour might pass for deaf, so we cut all links but those of one or two hubs,
with five and seven voters. The lead settled as it does without the rule for deaf voters, no write failed, and no stall was over 0.8 s. Nothing was found.

## A cut of all links still cost a takeover
`TestACutOfAllLinksCostsNoTakeover` passed without the exception for voters that have just been deaf, since that matters only for a few milliseconds.
`TestReportsOfDeafnessAfterACutCostNoTakeover` makes the reports 60 ms late, and fails without it.

Trying other cuts showed a fault. The excuse for a general delay ends when the nearest majority answers, and the leader's echo may come later. The whole cut then counted against the leader.
With three voters on `kestrel`, a cut of 2 s cost a takeover in four trials of four, and with five on `far` in one of four.
A voter that has heard no majority for about 0.3 s now counts the leader's lateness and silence from the end of that (`watchLeader`, `TestACutOfAllLinksUnseatsNoFarLeader`).
It only delays a suspicion. If the leader has really stopped during the cut, the voter suspects it about one patience later than before.

**Second reading.** That excuse had two faults, which showed beside 5f1066c in the simulator, with voters 300 ms apart.
- If the leader paused within 0.2 s after a cut of all links, writes took over 1 s in 26 trials of 320, against none before. The lateness was counted from when a majority was heard, though the cut had ended half a round trip earlier.
  It now counts from three quarters of a round trip earlier, and none of the 320 is over 1 s. With only a half, two were. Cuts without a pause still cost 6 takeovers in 240 trials, against 46 without any excuse.
  The test is `TestACutOfAllLinksHardlyDelaysAFarTakeover`. The worst moment for the pause, about 170 ms after the cut, still takes up to 1,007 ms in one trial of 80, as it did at 5f1066c.
- Each cut renewed the excuse, so links that worked for only 0.1 s in every 0.5 s kept a paused leader for as long as we watched. Now a leader that has not been heard since the last cut gets no new excuse
  (`noteCut`, `TestLinksThatKeepStoppingKeepNoPausedLeader`).
