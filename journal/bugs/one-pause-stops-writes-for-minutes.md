# On narrow links, one pause stopped all writes for minutes

Status: partly fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
Links of 15 Mbit/s were 60% full. One node that did not lead was paused for 3 s. Takeover followed takeover, and in one run no write succeeded for 194 s. A cut of all links for 3 s did the same.

## The cause
Three things sent data again without regard to what was still queued, and each set off the others:
- Each change of route sent all that was in flight, ahead of a healthy voter's log.
- A full link made the leader seem slow, and its lost packets made it seem silent. Each new ballot sent the unchosen writes again.
- Each origin could keep 2 MiB in flight. Five of those take such a link longer than a write may wait, so all writes timed out.

## The fix
- The log takes no detour to a silent peer. Before it takes one to a peer that is behind, it waits four times as long as that peer is late (`routeLog`).
- While the link from the leader is full, its probes may be later, and it may be silent for 0.3 s longer (`watchLeaderLink`).
- Once a write has gone unchosen for 1.5 s, its origin keeps only 128 KiB more in flight, or what it has lately had released (`admits`).

| real processes, 15 Mbit/s, on a busy machine | before | after |
|---|---|---|
| a follower pauses, links 60% full: the others' longest stall | 23 to 196 s | 487, 686 and 794 ms, with no takeover |
| all links are cut for 3 s, 80% full: from their mending until every node writes | over 88 s | 2.3 and 4.0 s, with two takeovers |

## The tests
`TestAPauseOnNarrowLinksCostsNoTakeover` in `internal/lab/sim` failed before. `TestNarrowLinksRecoverFromACutOfAll` and `TestLeaderPausesOnNarrowLinks` each failed in two seeds of four.
The simulator's links lose no packets when they are full, so only real processes showed the need to excuse silence.

## The cost
- A leader that stops while its links have been full is replaced 0.3 s later.
- A leader whose own links carry between half and all of a log of over 256 KiB a second is kept until its probes are 1.5 s late, or for a ballot's first 10 s, unless the next leader's links are clearly wider.
- In a stall of over 1.5 s, some writes get `TRYAGAIN` that would have waited.

## What failed
With the first two fixes but no excuse for silence, and no smaller window, the cut still cost nine takeovers, and no node had recovered after 22 s.

## The excuse for a full link kept bad leaders
With a log of 800 KiB a second, and links of 512 KiB a second from the leader alone, writes stalled for 3 s and some failed. At 580e070 they had stalled for 0.5 s.
A leader whose busy log was 1.2 s late was kept for ever. On the leader's own link, both look like a backlog on all links.

A voter whose link is full now times some ballast to the first backup and back (`replica/rival.go`). If that link carries 1.5 times the log's rate for each other voter, with all of the delay counted against one direction,
the leader gets no excuse. The result only decides whether a voter suspects, and a takeover still needs a majority, so no answer rests on it. The message is the one that tests links that trickle, and 9c4e987 returns it too.

`TestOnlyTheLeadersLinksAreTooNarrow`, `TestANewLeadersLinksAreTooNarrow` and `TestALateLeaderHasABusyLogOfLargeValues` fail without it. `TestABurstOnLinksThatAreAllNarrowCostsNoTakeover` holds the other side.
On real processes a leader whose links fell to 5, 6 or 7 Mbit/s, under a log of 8, was replaced as quickly before as after, with stalls of 0.5 to 1.0 s. So only the simulator showed this bug.

It costs up to 768 KiB each way in 10 s for each voter whose link is full, on a link that the log does not use.

## One link that carried much, but less than the log
A voter went round such a link, found that it returned 512 KiB in 2 s, and went back to it every 15 s. Each time the other nodes' writes stalled for 1.3 s.
The ballast must now come back at the log's present rate (`soundingLimit`, `TestOneLinkCarriesMuchButLessThanTheLog`). So under a heavy log, a voter may keep its detour after the link is mended, until the load falls.

If the link reordered nothing, the voter never went round it, and stayed without a lease. It now does once it has been falling behind for 10 s while a wider link is known (`TestAVoterGoesRoundALinkThatTheLogOutruns`).
A first attempt waited only 2 s, and so gave up a link that was working off a burst (`TestAVoterBehindABurstKeepsItsLink`).

## A cut of links that are nearly full
`TestLinksThatAreNearlyFullAreCut` stalled for 1.6 s after the cut. [Without the needless takeover](delay-step-costs-a-takeover.md) that fell to 1.09 s. An origin that hears no majority now also keeps to the small window
as soon as its writes are overdue, and the test passes its limit of 1 s. In such a cut, an origin with over 128 KiB in flight answers `TRYAGAIN` about 0.2 s sooner.

## Bursts, and shared uplinks
**Second reading.** The five tests that were expected to fail are as strict as they were. Two faults were found.

*The ballast unseated healthy leaders.* Often the narrow part is each node's own uplink. The leader shares its uplink among all voters and the ballast has one to itself, so any other link seemed wider.
In the simulator a follower's pause, a burst or a cut then cost a takeover, and a burst stalled writes for up to 2.5 s in place of 1.3. The other link must now be wide enough to feed all voters
(`TestAPauseOnNarrowUplinksCostsNoTakeover`). So a leader with narrow links is excused unless the next one's are six times as wide, with five voters.

*A burst stopped the lanes before the link seemed full.* A follower that wakes sends the leader all the writes that waited for it. They overflow the leader's links, which drop packets of every lane.
A link counted as full only by its rate, and excused silence only after 250 ms of that. It now does at once if the leader reports 1.4 times as many slots waiting as the lateness explains (`burstIsQueued`).
A lost packet or a dead lane queues only what the log brings meanwhile. `TestABurstThatOverflowsTheLinksCostsNoTakeover` fails without it. Like the other excuses, it only delays a suspicion.

We paused a follower for 3 s, three times in each run and 15 s apart, on real processes with two cores of a busy machine:

| code | pauses | with a takeover | with a stall of over 1.1 s | longest stall |
|---|---|---|---|---|
| before | 18 | 8 | 9 | 5.7 s |
| before, with no ballast | 9 | 2 | 3 | 2.5 s |
| after | 33 | 4 | 5 | 5.9 s |
| after, with no ballast | 33 | 0 | 0 | 1.0 s |

So we blamed the ballast for the takeovers that remained, though the next section finds a larger cause. We kept it, since without it a leader whose busy log is 1.2 s late is never replaced.
Sending none for 5 s after a burst still gave two takeovers in 18 pauses, and was taken out. So was an excuse for silence as soon as any link seemed full, with two in nine.

The cost: a leader that stops while a burst is queued is replaced later. In the simulator on narrow links, writes then resumed after 1.75 s in place of 1.3.
On wide links with a burst every 450 ms, the cost was at most 170 ms, and writes still resumed within 1 s of a leader's pause.

## Why a pause still cost a takeover
We logged each change of way and each ballast on real processes. The ballast never found a wider link there, so it ended no excuse. Two other things added to the burst that follows a pause:

| cause | fix | test |
|---|---|---|
| The burst overflows a link, which is silent for a moment. The burst is not yet overdue, so the log took a detour at once, and came back 20 to 200 ms later. Each move sent about 1 MB again, the first ahead of a healthy voter's log. That happened at five pauses of six. | With 512 KiB in flight, the log waits at least 0.4 s before it takes a detour (`backlogTo`). | `TestABurstThatSilencesALinkIsNotSentRound` |
| A leader handed over in the midst of the burst, probably since the queues had lengthened its round trips. Its successor waited behind them, and was replaced. | A leader does not move for a better place while over 512 KiB is overdue to be chosen (`hasBacklog`). | `TestABurstOnNarrowLinksMovesNoLeader` |

Each test fails without its fix. We paused a follower six times in each run, 14 s apart, on two cores of a busy machine:

| code | pauses | with a takeover | longest stall | slowest write |
|---|---|---|---|---|
| 5f1066c | 36 | 1 | 1.7 s | 3.0 s, and many were refused |
| the second fix, and no ballast after a pause | 42 | 2 | 6.9 s | 3.1 s, and many were refused |
| both fixes, and no ballast after a pause | 36 | 1 | 0.9 s | 1.2 s, and none was refused |
| **both fixes** | 42 | 0 | 0.8 s | 1.1 s, and none was refused |

The takeover in the third row came over 10 s after its pause, when other work had begun on the same cores.
Takeovers are too rare for these counts to prove much. The better evidence is that the leader's log no longer takes those detours, and that no write is refused.
Sending no ballast for 10 s after a node's return made no difference, so it was taken out again.

The fixes choose only ways and the leader's place, so no answer rests on them.
The cost: if a link is cut with 512 KiB in flight, its log takes the detour up to 0.4 s later. A leader that always has a large backlog is not moved to a better place.

**A burst brought back an excuse that had ended.** Once a wider link was known, a queued burst still excused the leader 0.3 s for lost packets. So `TestOnlyTheLeadersLinksAreTooNarrow` broke its limit of 1 s
in two seeds of 14. That excuse now ends with the others (`freezeExcuse`, `TestABurstExcusesNoLeaderWhoseLinksAreNarrowest`), and the worst of 32 seeds is 877 ms.

## Over datagrams
`TestLeaderPausesBehindABurstOnNarrowLinks` showed 1,772 ms. It passes now:

| step | resume, ms |
|---|---|
| A full link excuses no silence, over datagrams | 1,171 |
| and only reports show that the leader runs, since its log leaves the queue long after it has stopped | 1,174 |
| the first step, and [no tail is sent to a peer that holds it](../parcels.md) | 1,153 |
| all three, and one try at comparing links in place of three | 859 |

The first step rests on the transport. When a burst overflows a link of 15 Mbit/s, reports are silent for 85 ms at most (`TestABurstThatOverflowsALinkSilencesNoReports`).

An entry also showed no progress until all of it had come, so a write of 3 MiB sent a voter on a detour that was no better. The transport now counts parts of messages (`TestOneHugeWriteCostsNoDetour`).

Batches broke the rule that told a burst by its number of slots. The leader now counts the bytes that it orders, and says so in its reports (`TestABurstOfFewSlotsCostsNoTakeover`).

On real links of 10 Mbit/s with 3,000 writes a second, four pauses of the leader took 729 to 900 ms. Before the three steps they took 736 to 1,188.

## Repairs that filled the link
A log that by arithmetic fills 55% of 10 Mbit/s over TCP filled all of it over datagrams. A block of 4 ms holds two or three packets of such a log, and gets two of parity, each as long as the longest.
Writes that had queued were not joined either, so a backlog of small ones never got cheaper. `TestRepairsLeaveRoomOnALinkThatIsNearlyFull` has that link, and three bursts that each need 245 ms of it.
The table has the slowest message behind a burst, in ms, and the share of the link that is used afterwards.

| each adds to the last | a batch every 0.5 ms | 1 ms | 2 ms |
|---|---|---|---|
| before | 2,374; 99% | 873; 98% | 482; 99% |
| queued writes are joined | 546; 99% | 424; 99% | 464; 99% |
| **for 30 s after a link was full, blocks last 25 ms and take the log's small chunks too** | 546; 85% | 434; 80% | 434; 81% |
| one repeat less for reports (not kept) | 384; 79% | 401; 73% | 397; 73% |

The last row failed two older tests: reports came later than allowed on a link that narrows, and a TCP flow got a fourteenth of a shared link.
The test leaves out the first column, since a node's rounds are at least 1 ms apart at this rate. With a round trip of 300 ms, that column's first burst took 876 ms.
The cost: on a link that is both nearly full and lossy, a repair takes up to 25 ms in place of 7.

On real processes, the worst stall then had another cause. A follower that was catching up gave up its link as one that trickles, and its detour filled a healthy voter's link.
A link counted as busy by its last quarter of a second, and a sender stops for longer than that to let a queue empty. The logs fit that, but do not show the pause itself.
A link now stays busy for a second (`TestAVoterThatCatchesUpKeepsALinkThatPauses`).

## What is still open
- **A follower's pause can still cost a takeover.** We paused one for 3 s, on links of 10 Mbit/s with queues of 100 ms, under 3,500 writes a second. The processes had two cores of a busy machine.

  | | pauses | with a takeover | with failed writes | longest stall as it woke |
  |---|---|---|---|---|
  | datagrams, before the three steps | 6 | 1 | 0 | 1.6 s |
  | after them | 13 | 6 | 4 | 3.6 s |
  | and bursts counted in bytes | 13 | 4 | 3 | 3.3 s |
  | the same with UDP blocked | 7 | 2 | 0 | 0.8 s |
  | later: with cheaper repairs | 12 | 2 | 2 | 3.4 s |
  | the same with UDP blocked | 4 | 0 | 2 | 1.5 s |
  | **cheaper repairs, and a link stays busy for a second** | 12 | 1 | 0 | 0.95 s |

  The runs are too few to rank the rows well, and other code changed between them. In the last, the generator was 12 ms late, so `perch bench` calls it void.
  [Three more causes have been mended since](../narrow-links-after-a-fault.md). Of 13 later pauses, two cost a takeover, and none a write. The simulator shows none of this, since its narrow links lose nothing.
- Where UDP is blocked, a takeover on such links is slow, since voters must first take the leader's silence for lost packets. On real processes it stalled writes for 1 to 6 s.
  `TestLeaderPausesBehindABurstOverTCP` showed 1.8 s. It now shows 1.15, and is still expected to fail.
  Without a burst, the seconds came from [a flood that is now mended](takeover-without-udp-stalls-on-busy-links.md), unless the link has not been measured.
  Over datagrams the same case takes 0.86 s. Over TCP one lost packet can silence a leader for 190 ms longer than it may be silent there, and the backlog grows meanwhile.
- On real processes, with links 80% full, writes resumed 1.9 and 2.1 s after a cut of 3 s, against 3.2 s before. Each run still had one takeover. That was over TCP.
  Over datagrams it [now takes about 1 s](../narrow-links-after-a-fault.md#results).
