package mutants

// In a scenario, most of these guards are missed only together with others. Such a mutant
// shows the symptom, and these show that each guard is held by itself.
func init() {
	table = append(table, []mutant{
		{"backstops/hopeless_lag", "monitor.TestNoDistanceExcusesAHopelessLag", unitTest, []patch{
			{"monitor.Monitor.lags", `min(m.ExpectedLag(v, p), hopelessLag)`, `m.ExpectedLag(v, p)`},
		}},
		{"backstops/silent_feed", "feeding.TestASilentVoterFeedsNoReader", unitTest, []patch{
			{"feeding.Feeder.mayFeedReader", `p.IsSilent() || `, ``},
		}},
		{"backstops/direct_feed", "feeding.TestAReaderPrefersAFeedThatItHearsDirectly", unitTest, []patch{
			{"feeding.Feeder.compareFeeds", `f.self.Report().Hears(a.Node)`, `f.self.Report().Hears(b.Node)`},
		}},
		{"backstops/lost_promise", "replica.TestOnlyAProbeThatFollowedAPromiseHasItRepeated", unitTest, []patch{
			{"replica.takeover.unpromised", `probeAt > t.promisedAt`, `false`},
		}},
		{"backstops/lost_promise_stops_a_restart", "sim.TestR11RestartGoesRoundALinkWithoutTheLog/3_of_3/first_tail/0_to_1_in_1_ways", noProgress, []patch{
			{"replica.takeover.unpromised", `probeAt > t.promisedAt`, `false`},
		}},
		{"backstops/far_leases", "replica.TestAWideWriteLengthensLeasesOnlyByWhatDistanceLeaves", unitTest, []patch{
			{"pressure.Gauge.LeaseStretch", `maxStretch-table.Farthest()`, `maxStretch`},
		}},
		{"backstops/parted_peer_is_answered", "replica.TestOnlyAPeerThatHasPartedIsAnsweredThroughItsRelay", unitTest, []patch{
			{"replica.Replica.answerDetour", `from.HasParted()`, `false`},
		}},
		{"backstops/relay_goes_round", "route.TestNoDetourUsesALinkThatItsRelayGoesRound", unitTest, []patch{
			{"route.Node.isDegradedWayTo", `n.is(wire.GoingRound)`, `false`},
		}},
		{"backstops/relay_complains", "route.TestADegradedLinkIsLeftForAVoterThatDoesNotComplain", unitTest, []patch{
			{"route.Node.isDoubtfulWayTo", `to.isKnownBad()`, `false`},
		}},
		{"backstops/same_way_back", "route.TestALeaderAnswersAComplaintByTheWayThatItCame", unitTest, []patch{
			{"route.Router.pickWay", `leads &&`, `false &&`},
		}},
		{"backstops/log_is_no_sign_of_life", "route.TestOverDatagramsTheLogIsNoSignOfLife", unitTest, []patch{
			{"route.life.hear", `&& hasDatagrams`, `&& false`},
		}},
		{"backstops/turn_goes_down", "leadership.TestTheTurnGoesOnDownTheRanking", unitTest, []patch{
			{"leadership.succession.Candidates", `backups[i+1:], backups[:max(i, 0)]`, `backups[:max(i, 0)], backups[i+1:]`},
		}},
		{"backstops/ballot_needs_progress", "leadership.TestABallotIsSettledByItsProgressAndNotItsAge", unitTest, []patch{
			{"leadership.Adviser.wasHasty", `a.progressAt < a.ballotAt.Add(settledBallot)`, `v.Now < a.ballotAt.Add(settledBallot)`},
		}},
	}...)
}
