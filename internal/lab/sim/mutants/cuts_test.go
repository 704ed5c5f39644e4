package mutants

// These guards keep what is read from several keepers whole, and as of one slot (R38).
func init() {
	const (
		moment  = "cluster.TestScansShowOneMomentOfAllShares"
		backup  = "cluster.TestABackupOfSharesOutlivesAKeeperAndFailsWithoutAny"
		audits  = "cluster.TestAuditsOutvoteAKeeperAndItsCopyCountsForNothing"
		same    = "cut.TestAKeeperIsReadOnlyIfItsStateIsTheAskers"
		held    = "store.TestACutIsHeldAsOfExactlyItsSave"
		lacks   = "store.TestABackupThatLacksAnythingNeverEnds"
		byParts = "kv.TestAScanByPartsAnswersAsOneNodeWould"
		copies  = "agreement.TestAnAuditThatRestsOnACopyIsNoSource"
	)
	table = append(table, []mutant{
		{"R38/a_cut_ends_a_batch_of_saves", held, unitTest, []patch{{"store.Store.SaveState", `s.saveState(saves[first : i+1])`, `s.saveState(saves[first:])`}}},
		{"R38/no_slot_settles_before_a_cut_is_saved", moment, unitTest, []patch{{"replica.Replica.Settle", `r.disk.cut == 0`, `true`}}},
		{"R38/keepers_scan_the_cut", moment, unitTest, []patch{{"server.Server.AnswerScan", `heldState{o.State, held, cancel}`, `o.State`}}},
		{"R38/a_count_is_not_of_a_later_save", held, unitTest, []patch{{"store.Store.countAsOf", `c.slot > h.checkpoint.Slot`, `false`}}},
		{"R38/common_keys_count_once", held, unitTest, []patch{{"store.Held.Count", `!keys.Common`, `false`}}},
		{"R38/a_keeper_has_the_bins", held, unitTest, []patch{{"store.Held.CheckHas", `!has.Span().Contains(keys.Bins)`, `false`}}},
		{"R38/shares_add_up", lacks, unitTest, []patch{{"store.divided", `lacking != nil`, `false`}}},
		{"R38/a_failed_read_fails_the_merge", lacks, unitTest, []patch{{"store.merge", `got.err != nil`, `false`}}},
		{"R38/batches_are_checked", lacks, unitTest, []patch{{"store.merge", `b.Checksum != xxh3.Hash(b.Pairs)`, `false && b.Checksum != xxh3.Hash(b.Pairs)`}}},
		{"R38/a_session_has_every_bin", backup, unitTest, []patch{{"cut.Session.divide", `lacking != nil`, `false`}}},
		{"R38/a_step_ends_where_any_part_does", byParts, unitTest, []patch{{"kv.Scan.combine", `stopAt(p.Next)`, ``}}},
		{"R38/a_still_cut_is_of_one_slot", same, unitTest, []patch{{"cut.Node.newPart", `p.held.Checkpoint().Slot != g.Still`, `false`}}},
		{"R38/a_cut_needs_no_majority", "cut.TestReadyNodesMakeACutWhetherTheLogStandsStillOrIsSlow", unitTest, []patch{{"cut.Node.Open", `attempt(0) == nil`, `false`}}},
		{"R38/a_cut_has_one_result", same, unitTest, []patch{{"cut.part.reach", ` || at.Changes != r.Changes`, ``}}},
		{"R38/a_cut_is_of_one_cluster", same, unitTest, []patch{{"cut.Node.checkFit", `status.Cluster != g.Cluster`, `false`}}},
		{"R38/no_keeper_in_a_dispute", same, unitTest, []patch{{"cut.part.checkStillFit", `status.Flags.Has(wire.Disputed)`, `false`}}},
		{"R38/a_voter_vouches_for_its_keepers", audits, unitTest, []patch{{"cut.Node.CollectSums", `p.Supplier > 0`, `false`}}},
		{"R38/a_keeper_says_that_it_is_a_copy", audits, unitTest, []patch{{"cut.part.answer", `p.Status().IsCopy`, `false`}}},
		{"R38/a_copy_outvotes_nobody", copies, unitTest, []patch{{"agreement.Tally.compareAudits", `&& !v.auditIsCopied`, ``}}},
		{"R38/a_copy_confirms_nobody", copies, unitTest, []patch{{"agreement.Tally.compareAudits", `&& !t.verdict(voter.Node).auditIsCopied`, ``}}},
		{"R38/a_copy_ends_no_dispute", copies, unitTest, []patch{{"agreement.Tally.isOver", `t.hasMajority(vouches)`, `t.hasMajority(sides) || t.hasMajority(vouches)`}}},
	}...)
}
