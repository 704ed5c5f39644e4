# A survey that came late undid the ranking of backups

Status: fixed.

Found by the review that listed the bugs of 580e070.

## How it showed
At 580e070, `go test ./internal/lab/sim -run PauseInTurn/far/3 -seed 358` took 1,075 ms to resume after its 17th pause.

## The cause
The trace shows it. At 19.713 s `euw-1` wakes, and reads the leader's survey with the backups `[usw-1 euw-1]`. It then reads an older one that came by way of `usw-1`, with `[euw-1 usw-1]`.
At 20.147 s and 20.182 s each of the two names itself, which costs the takeover another trip. Reports were numbered against such overtaking, and surveys were not.

## The fix
Surveys are numbered, and an older one is ignored.

Two relatives were mended with it. A node takes no sample of a round trip that spans a pause of its own, since that made its next grants too long.
Nor does it take its own pause for a delay of the whole network, which excused a stopped leader. `TestANodeDoesNotTakeItsOwnPauseForDistance` and `TestAWokenVoterSuspectsAStoppedLeaderPromptly` each fail without theirs.

## The tests
`TestAnOvertakenSurveyChangesNoRanking` in `internal/lab/sim` is the scenario, and failed before. `TestLeadersPauseInTurnWithASeedThatFailed` keeps seed 358 in CI.

## The cost
One more field in each survey.

**Second reading.** A new process starts its numbers afresh, and its peers forget the old ones, so a restart hides no survey. The mutant `stalls/overtaken_survey` was added.
