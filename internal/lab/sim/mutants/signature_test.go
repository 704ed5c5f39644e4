package mutants

// These guards find out an old disk that has gone on alone, and keep that from stopping any other node.
func init() {
	table = append(table, []mutant{
		{"R21/voters_sign", "sim.TestR21ASideThatGrewFromAnOldDiskStopsNoTrueVoter", wrongAnswer, []patch{
			{"replica.Replica.onBeat", `r.sign()`, ``},
		}},
		{"R21/signatures_are_saved", "sim.TestR21AnOldSideStopsBesideVotersThatWaitForIt", wrongAnswer, []patch{
			{"replica.newLedger", `l.signatures = c.Signatures`, ``},
		}},
		{"R21/signature_of_a_replaced_folder_stays", "sim.TestR21ACopyOfAFolderThatWasReplacedStops", wrongAnswer, []patch{
			{"signature.Book.With", `old.Key == s.Key`, `old.Node == s.Node`},
		}},
		{"R21/proof_passes_the_door", "sim.TestR21AnOldDiskWithAsManyChangesStopsServing", wrongAnswer, []patch{
			{"replica.Replica.checkSignatures", `r.phase.IsEmpty() ||`, `r.phase.IsEmpty() || r.shutsOut(m.From.Node) ||`},
		}},
		{"R21/proof_takes_the_detour", "sim.TestR21AnOldDiskStopsBehindARelay", wrongAnswer, []patch{
			{"replica.Replica.answer", `m.Via == r.self.Node`, `true`},
		}},
		{"R21/signature_is_checked", "sim.TestR21RemovedKeysStopNobody", fork, []patch{
			{"signature.Signer.findForgotten", `!hmac.Equal(mac[:], signed.MAC[:])`, `!hmac.Equal(mac[:], mac[:])`},
		}},
		{"R21/true_signature_stops_nobody", "sim.TestR21RemovedKeysStopNobody", fork, []patch{
			{"signature.isMissing", `own.Lacks(signed)`, `true`},
		}},
		{"R21/only_members_spread_a_stop", "sim.TestR21AStrangerStopsNobody", fork, []patch{
			{"replica.Replica.checkSignatures", `isMember ||`, `isMember || true ||`},
		}},
		{"R21/removed_sender_spreads_no_stop", "sim.TestR21ARemovedKeyMakesUpNoFork", fork, []patch{
			{"replica.Replica.takesWordOf", `!r.shutsOut(m.From.Node)`, `true`},
		}},
		{"R21/removed_relay_spreads_no_stop", "sim.TestR21RemovedKeysStopNobody", fork, []patch{
			{"replica.Replica.takesWordOf", `!r.shutsOut(m.Via)`, `true`},
		}},
		{"R21/digest_shows_a_lack", "sim.TestR21AnOldDiskWithAsManyChangesStopsServing", wrongAnswer, []patch{
			{"lineage.Milestones.Lack", `m.Digest(slot) != digest`, `false`},
		}},
		{"R21/only_a_joined_node_stops", "sim.TestR21AnOldSideJoinsNoRestartInSightOfTheCluster", wrongAnswer, []patch{
			{"signature.Signer.Judge", `joinedAt == 0`, `false`},
		}},
		{"R21/old_disk_abstains", "sim.TestR21AnOldSideJoinsNoRestartInSightOfTheCluster", wrongAnswer, []patch{
			{"restart.Judge.MayBeOutgrown", `j.lacksSignedSlots(v)`, `false`},
		}},
		{"R21/abstention_ends", "sim.TestR21AnOldDiskInARestartCatchesUp", noProgress, []patch{
			{"signature.Signer.IsOld", `return own.Lacks(signed)`, `return true`},
		}},
		{"R21/lost_signature_bars_nobody", "sim.TestR21ASignatureThatARecoveryLostStopsNobody", noProgress, []patch{
			{"signature.Signer.IsOld", `signed.Era < own.Era`, `false`},
		}},
		{"R21/lost_signature_outnumbers_nobody", "sim.TestR21ASignatureThatARecoveryLostStopsNobody", fork, []patch{
			{"signature.Signer.Judge", `signed.Era >= own.Era`, `true`},
		}},
		{"R21/replaced_process_is_only_behind", "sim.TestR21AProcessThatACopyHasReplacedStopsNobody", fork, []patch{
			{"signature.Signer.Judge", `own.Shares(m.Log, own.Through)`, `false`},
		}},
		{"R21/running_side_prevails", "sim.TestR14ARecoveredOldDiskCostsNoTrueVoterItsData", wrongAnswer, []patch{
			{"signature.Signer.Judge", `proof.Serves`, `false`},
		}},
		{"R21/waiting_side_prevails", "sim.TestR21AnOldSideStopsBesideVotersThatWaitForIt", wrongAnswer, []patch{
			{"signature.Signer.Judge", `isOutnumbered(own, proof.Voters, m.From.Node)`, `false`},
		}},
		{"R21/stale_reader_stops_nobody", "sim.TestR21AStaleReaderStopsNoClusterThatWasRolledBack", fork, []patch{
			{"signature.isOutnumbered", `!slices.Contains(theirs, shownBy)`, `false`},
		}},
		{"R21/outvoted_voter_stops_nobody", "sim.TestR21AMajorityThatWasRolledBackOutvotesALaterVoter", fork, []patch{
			{"signature.isOutnumbered", `shared <= len(theirs)/2`, `shared >= 0`},
		}},
		{"R21/stop_spreads", "sim.TestR21ASideThatGrewFromAnOldDiskStopsNoTrueVoter", wrongAnswer, []patch{
			{"replica.Replica.onBeat", `r.tellOfStop()`, ``},
		}},
		{"R21/stop_names_its_log", "sim.TestR21ASideThatGrewFromAnOldDiskStopsNoTrueVoter", fork, []patch{
			{"replica.Replica.checkSignatures", `r.ownLog().IsStoppedBy(b)`, `true`},
		}},
		{"R21/stop_is_saved", "sim.TestR21AnOldLogDoesNotReturnAfterARestart", wrongAnswer, []patch{
			{"replica.New", `r.phase.Stop(boot.Findings.Stop)`, ``},
		}},
		{"R21/stop_ends_the_lease", "sim.TestR21AStopTakesEffectAtOnce", wrongAnswer, []patch{
			{"phase.State.MayAnswer", ` && !s.IsStopped()`, ``},
		}},
		{"R21/side_without_changes_stops", "sim.TestR21OldDiskThatWentOnAloneStopsWhenItMeetsTheCluster", wrongAnswer, []patch{
			{"fork.Rival.Supersedes", `!isRenewed`, `!isRenewed || true`},
		}},
		{"R21/side_with_changes_goes_on", "sim.TestR21OldDiskThatChangedItsMembersStopsNoMajority/no_proofs", fork, []patch{
			{"fork.Rival.Supersedes", `own.MembersAt == 0`, `true`},
		}},
		{"R21/only_a_running_side_supersedes", "sim.TestR21AStaleReaderStopsNoClusterThatWasRolledBack", fork, []patch{
			{"fork.Rival.Supersedes", `r.report.Flags.Has(wire.Leased)`, `true`},
		}},
		{"removed/a_running_side_is_not_dismissed", "sim.TestR14ARecoveredOldDiskCostsNoTrueVoterItsData", noProgress, []patch{
			{"replica.Replica.noteShutOut", ` || r.permit.held`, ``},
		}},
		{"R21/stop_spares_the_signed_log", "fork.TestAStopSparesALogThatHasWhatWasSigned", unitTest, []patch{
			{"fork.Log.IsStoppedBy", `l.Lacks(s)`, `true`},
		}},
		{"R21/version_shows_a_lack", "fork.TestTheVersionShowsALackOnceTheDigestIsForgotten", unitTest, []patch{
			{"fork.Log.Lacks", `l.View.Version < s.Version`, `false`},
		}},
		{"R21/only_later_members_supersede", "fork.TestOnlyLaterMembersWithARenewedLeaseSupersede", unitTest, []patch{
			{"fork.Rival.Supersedes", `> own.View.Version`, `>= own.View.Version`},
		}},
		{"R21/leftover_lease_supersedes_nobody", "fork.TestOnlyLaterMembersWithARenewedLeaseSupersede", unitTest, []patch{
			{"fork.Rival.Supersedes", `now > r.since.Add(lease.Longest)`, `true`},
		}},
		{"removed/list_is_bounded", "removal.TestNoNameIsForgottenAndTheListIsBounded", unitTest, []patch{
			{"removal.List.CheckNew", `bytes >= maxBytes`, `bytes >= maxBytes/2`},
		}},
		{"R21/majority_of_own_voters", "sim.TestR21OldDiskThatChangedItsMembersStopsNoMajority/no_proofs", fork, []patch{
			{"replica.Replica.isForked", `own.View.Majority()`, `1`},
		}},
		{"R21/recovery_outvotes_whom_it_leaves_out", "sim.TestR21ARecoveryDoesNotSideWithADiskThatKnowsItIsOld", wrongAnswer, []patch{
			{"admin.Survey.checkLeftOut", `!outvotes(plan, tail)`, `false`},
		}},
		{"R21/milestones_are_compared", "sim.TestR21AnOldSideThatHasRestartedOftenIsNotFollowed", wrongAnswer, []patch{
			{"lineage.Milestones.Lack", `m.Digest(slot) != digest`, `false`},
		}},
		{"R21/detour_is_answered", "sim.TestR21AnOldDiskStopsBehindARelay", wrongAnswer, []patch{
			{"route.Router.pickWay", `!to.comesOnlyRound`, `true`}, // a second guard
			{"replica.Replica.answerDetour", `from.HasParted()`, `false`},
		}},
		{"R21/incomparable_log_is_not_followed", "sim.TestR21AnOldSideBeyondComparisonIsNotFollowed", wrongAnswer, []patch{
			{"lineage.IsBeyondComparison", `through > 0`, `false`},
		}},
		{"R21/empty_node_is_no_rival", "sim.TestR21AReaderThatIsBehindBeyondComparisonCopiesTheCluster", crash, []patch{
			{"lineage.IsBeyondComparison", `through > 0`, `true`},
		}},
		{"R21/archive_shows_a_lack", "sim.TestR21AnOldSideBeyondComparisonStopsOnItsSignatureAlone", wrongAnswer, []patch{
			{"lineage.Milestones.Lack", `earlier.Since != 0`, `false`},
		}},
		{"R21/archive_is_saved", "sim.TestR21AnOldSideBeyondComparisonStopsOnItsSignatureAlone", wrongAnswer, []patch{
			{"replica.newLedger", `l.archive = c.Archive`, ``},
		}},
		{"R21/archived_signature_stops_nobody", "sim.TestR21AnArchivedSignatureStopsNobody", fork, []patch{
			{"lineage.Milestones.Lack", `!slices.Contains(earlier.Digests, digest)`, `true`},
		}},
		{"R21/archive_may_begin_late", "fork.TestAnArchiveProvesNothingOfEarlierSlots", unitTest, []patch{
			{"lineage.Milestones.Lack", `earlier.Since <= slot`, `true`},
		}},
		{"R21/upgraded_folder_takes_a_word", "sim.TestR21AnOldDiskFromBeforeTheUpgradeStopsAfterChanges", wrongAnswer, []patch{
			{"signature.Signer.takesWordOf", `s.secret.IsInherited()`, `false`},
		}},
		{"R21/later_folder_takes_no_word", "sim.TestR21ALaterFolderDoesNotYieldToAnEarlierOne", fork, []patch{
			{"signature.Signer.takesWordOf", `s.secret.IsInherited()`, `true`},
		}},
		{"R21/removed_name_has_no_word", "sim.TestR21ARemovedKeyStopsNoUpgradedFolder", fork, []patch{
			{"signature.Signer.takesWordOf", `m.From.Node, `, ``},
		}},
		{"R21/removed_relay_has_no_word", "sim.TestR21ARemovedKeyStopsNoUpgradedFolder", fork, []patch{
			{"signature.Signer.takesWordOf", `m.Via, `, ``},
		}},
		{"R21/removed_second_relay_has_no_word", "sim.TestR21ARemovedKeyStopsNoUpgradedFolder", fork, []patch{
			{"signature.Signer.takesWordOf", `, m.Then`, ``},
		}},
	}...)
}
