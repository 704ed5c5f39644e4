# A healthy voter's writes failed for as long as its way to a sick leader was bad

Status: fixed.

Found by the developers, with the simulator's random seeds.

## How it showed
`TestProgressWhileFaultsLast` in `internal/lab/sim` makes a minority ill and demands that every other voter goes on writing meanwhile. It was written after the three hangs beside this one were fixed.
Of its first 3,500 seeds, 20 failed at some stage of this work. In each, the leader still served enough voters to stay, and some healthy voter could not get its writes through: for 5 to 12 s, or for good.

## The causes, and their fixes
| | |
|---|---|
| No link was blamed in a ballot's first 10 s. One that was just under 2 s late each way never was. | A voter goes round its link with the leader if its probes take over 2 s, with nothing much ahead of them (`stuckHop`). |
| A detour is first tested with ballast, always through the nearest voter, whose link could be as bad. | The next voter is tried, and the link that failed the test is avoided too. |
| The detour went through a reader whose own link to the leader was dead. | Voters that do not suspect the leader are preferred, also to a detour that is in use. A detour on which probes are stuck is left. |
| A link that was seconds late seemed mended when its old messages arrived. | While a detour is in use, only a recent report ends a link's silence (`showsDirectWay`). |
| The leader heard none of half the voters, and still chose its own writes. | See [a leader without a majority](leader-without-a-majority-is-kept.md). |

## The tests
`TestProgressWhileFaultsLastWithSeedsThatFailed` keeps those seeds. `TestAHealthyVoterGetsPastASickLeader` and `TestALinkThatIsSecondsLateIsNotGoneBackTo` are the scenarios.

The seeds' limit was at first 2 s, and 2 s more for each sick node. It began as 1.5 s each, and was raised before the test was first committed, because a link is blamed only after 2 s.
So the test demands progress. It does not demand promise 5's one second, which is for a leader that pauses.

## The cost
A voter that keeps suspecting the leader sends 512 KiB of ballast to another voter, at most once in 40 s to each.

**Second reading.** The limit of `TestProgressWhileFaultsLast` was raised after the test had failed. It allowed 4 to 10 s, and looked only at stalls, so it showed that there is no hang and no more than that.
The scenarios' limit of 3.5 s is the one that guards the time. With a voter's way to the leader dead, its writes stalled for 2.3 s, or 3.0 s amid large values, and none failed. At 580e070 it was 8.5 s, and 55 failed.
The mutants `stalls/stuck_probes_blame_a_link` and `stalls/late_link_stays_silent` were added.

## Measuring the stalls
We played 5,000 seeds, and read the traces of the longest stalls. Half of all stalls are under about 0.6 s. These causes stood out, and were mended:

| cause | stall | test |
|---|---|---|
| A voter gave up a detour that trickled, but its log stayed on it for 4 s more, since a change of way waits while writes are overdue. | up to 7.1 s | `TestADetourThatTricklesIsLeftAtOnce` |
| Before a detour, the voter tested its link to the nearest voter, even if the log was not reaching that one. | up to 5.3 s | `TestASickNeighbourDoesNotDelayADetour` |
| A detour led through a node whose disk was so far behind that it had stopped reading the log's lane. This failed the new limit, in one of 1,500 more seeds. | 3.1 s | `TestNoDetourLeadsThroughANodeWhoseDiskIsFull` |
| A leader with a hung disk handed over to a deaf voter, five times running. | 3.4 s | `TestALeaderDoesNotHandOverToADeafVoter` |

The limit now depends on what is sick (`stallLimit`), and is nowhere higher than before. The longest stalls leave out the seeds that were mended.

| what is sick | longest stall | limit |
|---|---|---|
| only nodes and disks | 1.3 s | 1.5 s |
| also whole links | 2.4 s | 3 s |
| one lane of one node's links | 3.4 s | 4 s |
| that, and another node's links | 4.5 s | 5.5 s |

The last two rows are mostly the 2 s that it takes to blame a link, once or twice. A shorter time would send the log round links that have only lost a few packets, so we left it.

**Second reading.** The limits are nowhere higher than before. But 3 of 2,600 fresh seeds broke them, each for a cause of its own. They are now among the seeds that failed.

| seed | stall | cause | fix | scenario |
|---|---|---|---|---|
| 20664 | 9.4 s | The leader answered a voter through a sick peer. The voter had chosen another, so it blamed one healthy link after another. | A leader answers a voter that suspects it by that voter's own detour (`wayBack`). | `TestALeaderAnswersByTheVotersDetour` |
| 21376 | 6.1 s | The leader's detour led through a voter that the log had not been reaching for 13 s. | A voter that suspects the leader and has lost its lease is a doubtful way to anyone. | `TestALeaderTakesNoDetourThroughAVoterThatItMisses` |
| 21506 | 4.2 s | A takeover went to a voter that served no majority. The others waited 1 s to be sure, and then needed a second takeover. | They wait half as long in a ballot's first 2 s. | `TestANewLeaderThatServesNoMajorityGoesSoon` |

Each scenario fails without its fix. These rules only choose routes and the moment of a suspicion, so no answer rests on them. A change of the leader's way sends what was in flight once more.
With one voter of five down, two that suspect a new leader for half a second now cost a takeover.

**Third reading.** Those three fixes were read, and no fault was found. But the mutant for a node whose disk is full had come to remove two guards at once, so that no test held the first alone.
`TestNoDetourLeadsThroughAReaderWhoseDiskIsFull` now does.
