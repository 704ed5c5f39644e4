package mutants

// A proof against a clock stands until a proof ends it (R9).
func init() {
	table = append(table, []mutant{
		{"R9/slower_links_clear_no_clock", "sim.TestR9SlowerLinksDoNotClearABadClock", wrongAnswer, []patch{
			{"clocktrust.proof.stands", `p.exchange != sample{}`, `false`},
		}},
		{"R9/only_a_proof_is_evidence", "clocktrust.TestALopsidedLinkLeavesNoLastingBlame", unitTest, []patch{
			{"clocktrust.proof.weigh", `quickest.proves(bound)`, `!quickest.seemsWithin(bound)`},
		}},
		{"R9/only_a_proof_acquits", "clocktrust.TestNoLinksClearAProvedClock", unitTest, []patch{
			{"clocktrust.proof.weigh", `latest.acquits(bound)`, `latest.seemsWithin(bound)`},
		}},
		{"R9/acquittal_allows_for_the_link", "clocktrust.TestAClockThatDriftsCloserIsNotClearedByANewRoute", unitTest, []patch{
			{"clocktrust.sample.acquits", `+s.roundTrip/2`, ``},
		}},
		{"R9/short_links_acquit", "clocktrust.TestAShortLinkAcquitsAClockThatWasSlewedBack", unitTest, []patch{
			{"clocktrust.proof.weigh", `latest.acquits(bound)`, `false`},
		}},
		{"R9/proof_gives_the_offset", "clocktrust.TestAProofDecidesWhoGivesWay", unitTest, []patch{
			{"clocktrust.comparison.offset", `c.proof.stands()`, `false`},
		}},
		{"R9/proof_outlasts_a_step", "clocktrust.TestOnlyTheRightStepEndsAProof", unitTest, []patch{
			{"clocktrust.Judge.forgetEstimates", `c.proof.stands()`, `false`},
		}},
		{"R9/step_cancels_a_proof", "clocktrust.TestAStepEndsTheProofOfAVoterThatIsGone", unitTest, []patch{
			{"clocktrust.proof.shift", `p.endIfCancelled()`, ``},
		}},
		{"R9/proof_outlasts_its_voter", "clocktrust.TestAProofOutlastsTheVoterThatGaveIt", unitTest, []patch{
			{"clocktrust.Judge.rival", `c.proof.convicts()`, `false`},
		}},
		{"R9/innocent_keeps_no_proof", "clocktrust.TestAVoterMendedWhileOthersAreSilentBlamesNobodyElse", unitTest, []patch{
			{"clocktrust.proof.weigh", `p.culprit == otherClock`, `false`},
		}},
		{"R9/blame_can_move", "clocktrust.TestBlameThatHasMovedIsNotAnExcuse", unitTest, []patch{
			{"clocktrust.poll.convict", `>= majority`, `>= majority && c.proof.culprit == eitherClock`},
		}},
		{"R9/leap_cancels_a_proof", "clocktrust.TestAProofAgainstADaemonEndsWhenItCorrectsItself", unitTest, []patch{
			{"clocktrust.daemon.take", `d.leaps += moved`, ``},
		}},
	}...)
}
