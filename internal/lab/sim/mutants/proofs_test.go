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
		{"R9/proof_outlasts_a_step", "clocktrust.TestOnlyTheRightStepEndsAProof", unitTest, []patch{
			{"clocktrust.Judge.forgetEstimates", `c.proof.stands()`, `false`},
		}},
		{"R9/step_cancels_a_proof", "clocktrust.TestAStepEndsTheProofOfAVoterThatIsGone", unitTest, []patch{
			{"clocktrust.proof.shift", `p.endIfCancelled()`, ``},
		}},
		{"R9/leap_cancels_a_proof", "clocktrust.TestAProofAgainstADaemonEndsWhenItCorrectsItself", unitTest, []patch{
			{"clocktrust.daemon.take", `d.leaps += moved`, ``},
		}},
		{"R9/conviction_outlasts_a_concession", "clocktrust.TestAProofOutlastsTheVoterThatGaveIt", unitTest, []patch{
			{"clocktrust.proof.excuse", `!p.convicted`, `true`},
		}},
		{"R9/proof_bars_trust", "clocktrust.TestAProofBarsTrustUntilTheOtherClockConcedes", unitTest, []patch{
			{"clocktrust.Judge.rival", `c.proof.stands() && !j.trusted`, `c.proof.convicted`},
		}},
		{"R9/concession_ends_a_proof", "clocktrust.TestAProofBarsTrustUntilTheOtherClockConcedes", unitTest, []patch{
			{"clocktrust.poll.findCulprits", `!c.defends`, `false`},
		}},
		{"R9/dispute_ends_trust", "clocktrust.TestTwoClocksThatEachHaveAMajorityDoNotBothGoOn", unitTest, []patch{
			{"clocktrust.Judge.rival", `c.disputed > maxDispute`, `false`},
		}},
		{"R9/trusted_node_keeps_no_proof", "clocktrust.TestAPassingFaultOfAnotherClockCostsNothing", unitTest, []patch{
			{"clocktrust.Judge.Review", `c.proof = proof{}`, `_ = c`},
		}},
		{"R9/other_step_ends_a_proof", "clocktrust.TestAStepOfTheOtherClockEndsAnUndecidedProof", unitTest, []patch{
			{"clocktrust.proof.showsOtherStepped", `!p.stands()`, `true`},
		}},
		{"R9/slew_is_no_step", "clocktrust.TestASlewOfTheOwnClockIsNoStepOfTheOther", unitTest, []patch{
			{"clocktrust.proof.showsOtherStepped", `links+slew`, `links+0*slew`},
		}},
		{"R9/convicted_node_concedes", "clocktrust.TestAConvictedClockConcedes", unitTest, []patch{
			{"clocktrust.Judge.Defends", ` && !j.convicted`, ``},
		}},
		{"R9/only_firm_offsets_convict", "clocktrust.TestLateAnswersConvictNobody", unitTest, []patch{
			{"clocktrust.poll.findCulprits", `p.firm`, `p.offsets`},
		}},
	}...)
}
