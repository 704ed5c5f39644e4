# Two sick voters of five could still stop all writes

Status: fixed.

Found by the developers, with the simulator's random seeds.

## How it showed
Two of 2,000 new seeds of `TestProgressWhileFaultsLast` failed at bddf8a6. In both, five voters are 300 ms apart and three of them are healthy. No answer was wrong.

| seed | the sick nodes | the healthy voters' writes |
|---|---|---|
| 27020938 | One voter's lane for the log is dead. The leader's messages are 6.8 s late. | A healthy voter took over at once, and led for 13 s. Then writes stopped for good. |
| 27020858 | Some links of two voters are over 6 s late, and one of them leads. A reader is deaf. | One voter's writes stalled for 4.2 s, against a limit of 3. |

## The causes, and their fixes
The first four are from seed 27020938, and the last is from the other.

| cause | fix | test in `internal/lab/sim` |
|---|---|---|
| The old leader heard 6.8 s late that a majority suspected it. It began a ballot of its own, which was higher than the healthy leader's. | A voter whose answers from a majority are over 1 s old waits 1 s before it begins a ballot. The reports that tell of the new leader come meanwhile (`awaitsFresherNews`). | `TestOldSuspicionsUnseatNoNewLeader`, `TestAVeryLateLeaderAndAVoterWithoutTheLog` |
| The late voter was heard without a break, so it was given turns. | A backup is passed over if its answers are 500 ms older than a majority's (`answersLate`). | `TestAVoterThatIsSecondsLateGetsNoTurn` |
| The leader's last ranking had reached only some voters. In one list or the other, each sick voter came straight after the other, for ever. | Backups that have failed since the last ranking come last (`candidates`). | `TestTwoRankingsDoNotKeepTheLeadBetweenSickVoters` |
| When voters named different backups in one round, the loser counted as having failed. Patience doubled twice in each round, and healthy voters were shunned. | A ballot that is outbid in its own round does not count (`adopt`). | `TestASplitRoundDoublesNoPatience` |
| The log waits before it takes a detour, for four times as long as its peer is late. That spares narrow links a second copy of a backlog, but here it held back a few small writes for 3 s. | The lateness counts for no longer than a link of 256 KiB a second needs to carry what is in flight (`backlogTo`). | `TestALightLogTakesADetourAtOnce` |

Each test failed before, and each fix has a mutant. Both seeds are now in `TestProgressWhileFaultsLastWithSeedsThatFailed`, with their limits unchanged. That replaces
`TestProgressBesideTwoVotersThatAreVeryLateOrMute`, which played them as expected failures. 4,000 new seeds passed: 2,000 each from 31000000 and from 32000000.

A light log now leaves a bad detour at once anyway, so the mutant for that guard uses the new `TestADetourThatTricklesIsLeftWithABacklog`. The older test is kept as it was.

## Why no answer rests on it
The fixes only choose when a voter begins a ballot, whom it names, and which way a message takes. Any voter may begin any ballot at any time without harm, and the rules for promises, choice and release are as they were.
Nor can they stop a takeover: the wait ends after 1 s, and a majority of voters is never late by its own measure. No message or format changed.

**Second reading.** The wait did not always end. It began afresh whenever a majority fell silent for a moment. With round trips of 1.3 s, on links that stopped for 0.2 s in every 0.9 s,
a paused leader was not replaced in 9 s, where 5f1066c needed under 4 s with three voters. A loss of 5% of packets did the same to three voters in most trials.
A voter now waits at most once in 10 s for each leader, and writes resume after 4.5 s. The test is `TestLinksThatKeepStoppingKeepNoPausedLeader`.

## The cost
If every voter's answers are over 1 s old, as just after a cut of all links, a takeover begins up to 1 s later.

A backup that holds a lease and is heard promptly, but cannot send the log, still costs a takeover of its own, and patience still doubles once for it.
Nothing shows that fault before it leads. With voters 300 ms apart, writes then stall for about 3 s.
