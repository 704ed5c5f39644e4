package mutants

// These guards keep a share from passing for all keys, and one node's wrong value from going unnoticed.
func init() {
	const (
		copies   = "store.TestAShareIsCopiedFromAnyThatContainsIt"
		folder   = "store.TestAFolderKeepsItsShareOnceItHasData"
		backup   = "store.TestAShareIsNeverABackup"
		voters   = "roster.TestNoOrderOfWritesLeavesAReplicaWithoutABin"
		inputs   = "store.TestAnInputIsComparedWithWhatItsWriteReplaces"
		outvoted = "cluster.TestAKeepersAlteredValueIsNoticedAndTheKeeperOutvoted"
	)
	table = append(table, []mutant{
		{"R37/a_join_keeps_replicas_whole", voters, unitTest, []patch{{"roster.View.withJoin", `next.HasWholeReplicas()`, `true`}}},
		{"R37/a_change_keeps_replicas_whole", voters, unitTest, []patch{
			{"roster.View.WithMembership", `next.HasWholeReplicas()`, `true`},
		}},
		{"R35/a_change_of_members_keeps_shares", "roster.TestAMembersShareIsThatOfItsLastJoin", unitTest, []patch{
			{"roster.View.WithMembers", `if stays`, `if stays && false`},
		}},
		{"R35/a_source_contains_the_share", copies, unitTest, []patch{{"store.Store.takeOffer", `wanted == s.share`, `!s.share.IsWhole()`}, {"store.Store.checkOffered", `h.Share != s.share`, `false`}, {"store.Staged.finish", `has != st.store.share`, `false`}}},
		{"R35/a_walk_keeps_the_records", copies, unitTest, []patch{{"store.selects", `return keys.Common`, `return false`}}},
		{"R35/a_walk_is_of_one_moment", "store.TestAWalkGoesOnAfterBreaksAsOfItsStart", unitTest, []patch{
			{"store.Held.Read", `h.snapshot`, `h.state.db`},
		}},
		{"R35/a_share_saves_every_flush", "store.TestAShareSavesOnlyItsOwnKeys", unitTest, []patch{{"store.part.filter", `!m.Ranged && !p.stores(m.Key)`, `(m.Ranged || !p.stores(m.Key))`}}},
		{"R35/a_share_counts_no_keys", "store.TestAShareSavesOnlyItsOwnKeys", unitTest, []patch{{"store.Store.CountInMemory", `s.share.IsWhole()`, `true`}}},
		{"R35/a_folder_keeps_its_share", folder, unitTest, []patch{{"store.Store.chooseShare", `state.saved.Load() == nil`, `true`}}},
		{"R35/a_share_needs_its_record", folder, unitTest, []patch{{"store.Store.chooseShare", `format > partialFormats`, `false`}}},
		{"R35/older_builds_refuse_a_share", folder, unitTest, []patch{{"store.formatOf", `partialFormats + Format`, `Format`}}},
		{"R35/a_share_is_not_restored", backup, unitTest, []patch{{"store.Staged.finish", `has != st.store.share`, `false`}}},
		{"R35/a_share_is_not_salvaged", backup, unitTest, []patch{{"store.Store.load", `s.options.isCopy && s.share != s.options.Share`, `false`}}},
		{"R35/a_share_scans_at_a_peer", "cluster.TestANodeWithAShareListsAndCountsEveryKey", unitTest, []patch{
			{"server.pending.runScan", `s.isPartial()`, `false`},
		}},
		{"R35/a_peer_scans_after_the_barrier", "cluster.TestANodeWithAShareListsAndCountsEveryKey", unitTest, []patch{
			{"cut.part.reach", `r.Slot != 0`, `false`},
		}},
		{"R35/audits_name_their_share", "agreement.TestAShareIsComparedOnlyWithTheSameShare", unitTest, []patch{
			{"agreement.Tally.AuditedFor", `!part.IsWhole()`, `false`},
		}},
		{"R35/common_keys_are_audited", "store.TestAnAuditOfAllKeysVouchesForEachShare", unitTest, []patch{{"store.binSums.of", `b.common +`, ``}}},
		{"R35/a_voter_audits_each_share", outvoted, unitTest, []patch{{"replica.Replica.onRenew", `r.tally.AuditedFor(from.Member().Share)`, `r.tally.Audited()`}}},
		{"R34/cold_inputs_are_compared", inputs, unitTest, []patch{{"store.Store.saveState", `s.checkInputs(v)`, `defer s.checkInputs(v)`}}},
		{"R34/a_contradiction_brings_an_audit", outvoted, unitTest, []patch{{"replica.Replica.reviewResults", `r.cfg.Contradictions != nil`, `false`}}},
	}...)
}
