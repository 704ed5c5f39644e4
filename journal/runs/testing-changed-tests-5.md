# A second reading of the tests changed since 918943ab

The reader wrote none of these changes and ran nothing, so all that follows comes from reading them, at 2f4d9bb9.

## Weaker, or not accepted

| test | what was lost |
|---|---|
| `edge.TestAPopInDoubtHasNearlyAllOfItsClientsTime`, now `TestAPopThatHasWaitedHasNearlyAllOfItsClientsTime` | It demanded 4.5 s for any pop behind a write from go-redis 9.22. Now only a pop that has waited gets that, and others get 2.75 s. The reason holds, since a client with a time-out of 3 s repeated its writes. But the old test was not wrong: this is a weaker promise. The test also sets the time waited by hand, so it does not hold that a real wait is counted. |
| `edge.TestAPipelineWhosePopStartsLateIsAnsweredInTime` | It is stricter about the reply, and forbids an attempt. But its real wait of 4.1 s and its deadline of 5 s are gone. It backdates the pipeline by 1.3 s, and has a minute for the reply. A late answer, which was the bug, would pass if no attempt was made. The old case should stay beside it, as a plain test. |
| The mutant `edge/pops_use_up_a_pipelines_time` | It removed one guard, and now removes two. Only `hurryTheRest` has a mutant of its own. The new `patience/a_late_call_is_refused` removes two as well. |
| `compat.TestStockClientsWithDefaultSettingsByWayOfAnEdge` | Its driver now ignores connection errors, for the sake of a new test of restarts. A connection that the edge dropped used to end node-redis's process, and fail the test. Now one that is dropped while idle goes unseen. Only the new test should have the listener. |
| The simulator's seeds and scenarios at the newest level | They moved from level 2 to level 3, with no change to their text. Level 2 is released, and clusters stay there until `perch upgrade`. It keeps one scenario and its frozen logs, but no seeded faults. Level 3 can hide a broken guard of level 2, as `overdue/doubt_revives_no_key` showed. |
| `node.TestScheduledBackupsRestoreToAnyPoint` | Its limits are strict again, which is right. But it now repeats its last write until the clocks are measured and none is slow. So it no longer restores to a time with unmeasured clocks, a case that it used to meet by chance. This is a small loss. |
| The outside recorder's `?edge-late` | It has a new excuse, with no upper limit, that is wider than the manual's three exceptions. It covers a scan in a pipeline that has writes, and any 64 commands, whether or not replies keep coming. This check only reports, and never failed a run. |

Three of these have since been put right. Only the test of restarts has the listener, and `sim.TestSeedsAtLevel2` plays the same seeds at level 2.
`edge.TestAPipelineWhosePopStartsLateIsAnsweredWithinFiveSeconds` has the old wait and deadline, and fails on 918943ab. Its fake node now also says that the queue has an element, since null is the right reply otherwise. A later reader has read these three, and found them as strict as the tests that they restore. The rest stand.

## Accepted

These are as strict as before, or stricter. The two tests of a queued read and of a watched key are now plain, with the same demands. The limits in `TestANewLeaderFillsANarrowLinkAtOnce`, `TestALinkTooNarrowForWhatIsExpectedIsNotFloodedAndIsUsedOnceItWidens` and `TestPoorUDPIsLeftForTCPUntilItIsMended` are nowhere looser. The scenarios of salvage, the recovered old disk, the burst on narrow links, the backup that pauses, the voter behind two cuts and the far voter keep their old case and add to it. `TestWhatEachFormatMeans` had demanded the loss of a carriage return, and was wrong. `TestWritesThatPopsHaveHeldUpAreRefusedOnlyIfTheirClientTimesOut` keeps its demands with a fuller fake node. `TestReleasedLevelsKeepTheirResults` pins one more level, and its older logs are untouched. The random logs and the test of raising the level have more kinds of command, though a seed may now draw another log. The simulator's connections judge a queued read by its arrival. The tests of a stop, of a shared disk and of the double start were only moved or renamed. Six mutants patch fewer places. Four were pointed at other code or another test, and still remove the same rule: `overdue/no_queued_read_shows_a_hidden_key`, `overdue/doubt_revives_no_key`, `patience/a_pop_has_its_clients_time` and `R31/an_edge_asks_for_the_line`, which no author had listed. The recorder is otherwise stricter: on hang-ups, resends, lost pops, overdue keys, full disks, restored logs and the order of writes with no known outcome. Its longer time limits (9 minutes in all, and 25 s for a call of go-redis) excuse no wrong answer. A message that was published twice may now match either place in the log, but the check `twice` still judges the repeat. In runs with TLS, applications now reach edges only by TLS.

## Not read

New tests and mutants, except where they replace an old one. The frozen logs of level 2. The product's changes, but for a few functions that mutants name. The recorder's `edge_fuzz.py`, and its unchanged parts. Whether each mutant is caught is the authors' word.
