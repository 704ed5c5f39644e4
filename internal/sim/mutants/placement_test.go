package mutants

// These are the guards on who leads next.
func init() {
	table = append(table, []mutant{
		{"placement/old_surveys_are_ignored", "sim.TestAnOldSurveyDoesNotChangeTheBackups", timing, []patch{
			{"replica.Replica.onSurvey", `s.Seq < from.survey.Seq`, `false`},
		}},
		{"placement/best_leader_returns", "sim.TestTheBestLeaderReturnsWithinThreeSeconds/5/paused", timing, []patch{
			{"replica.Replica.place", `r.owesTurnBack()`, `false`},
		}},
		{"placement/only_once", "replica.TestOnlyTheFirstShunningOfLateCountsAsFirst", unitTest, []patch{
			{"replica.peer.shun", `p.shunnedFor == shortestShunning`, `true`},
		}},
		// On this geography the margin for a second return backs that guard up, so both must go.
		{"placement/only_once_whatever_the_gain", "sim.TestALeaderThatKeepsPausingIsNotHandedItsTurnBack/2s_in_5s", timing, []patch{
			{"replica.peer.shun", `p.shunnedFor == shortestShunning`, `true`},
			{"replica.Replica.owesTurnBack", `p.relapsed`, `false`},
		}},
		{"placement/a_second_return_must_pay", "sim.TestALeaderThatKeepsPausingIsNotHandedItsTurnBack/2s_in_35s", timing, []patch{
			{"replica.Replica.owesTurnBack", `p.relapsed`, `false`},
		}},
		{"placement/a_stopped_backup_is_not_waited_out", "sim.TestTheFirstBackupStopsJustAfterTheLeader/5/240ms", timing, []patch{
			{"replica.Replica.wantedLeader", `!r.backupHasStopped()`, `true`},
		}},
		{"placement/one_voter_unseats_nobody", "sim.TestAVoterThatCannotHearASuccessorUnseatsNobody", timing, []patch{
			{"replica.Replica.backupHasStopped", `t.nominated != r.lead`, `false`},
		}},
	}...)
}
