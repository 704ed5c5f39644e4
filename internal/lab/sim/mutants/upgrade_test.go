package mutants

// What lets builds change one node at a time.
func init() {
	table = append(table, []mutant{
		{"R29/a_raise_needs_every_offer", "sim.TestR29ARestartVoidsAnOffer", wrongAnswer, []patch{
			{"version.After", `len(Lacking(levels, members, w.Raise)) == 0`, `true`},
		}},
		{"R29/a_void_raise_fails", "sim.TestR29ARestartVoidsAnOffer", wrongAnswer, []patch{
			{"replica.RaiseLevel", `r.chosen.levels.Active < level`, `false`},
		}},
		{"R29/old_offers_are_dropped", "sim.TestR29ARestartVoidsAnOffer", unbounded, []patch{
			{"replica.ledger.setView", `l.levels = version.WithMembers`, `_ = version.WithMembers`},
		}},
		{"R29/no_raise_while_a_member_is_down", "sim.TestR29NoRaiseWhileAMemberIsDown", wrongAnswer, []patch{
			{"replica.RaiseLevel", `p.IsSilent()`, `false`},
		}},
		{"R29/a_late_order_is_void", "sim.TestR29ALateOrderRaisesNothing", wrongAnswer, []patch{
			{"replica.RaiseLevel", `seen.isStale(r.self.Incarnation, r.now.Mono)`, `false`},
		}},
		{"R29/writes_name_their_level", "sim.TestR29GoingBackWhileTheRaiseIsInFlight", wrongAnswer, []patch{
			{"replica.origin.number", `o.levels.Active`, `0`},
		}},
		{"R29/entries_in_messages_are_checked", "sim.TestR29GoingBackWhileTheRaiseIsInFlight", wrongAnswer, []patch{
			{"version.Range.CheckMessage", `levelOf(m.Entries())`, `0`},
		}},
		{"R29/messages_name_their_level", "sim.TestR29AnEmptyOldBuildStops/at_the_first_message", wrongAnswer, []patch{
			{"version.Range.CheckMessage", `m.Log.Level`, `0`},
		}},
		{"R29/snapshots_are_checked", "sim.TestR29AnEmptyOldBuildStops/at_a_snapshot", wrongAnswer, []patch{
			{"replica.Replica.restore", `"the snapshot", c,`, `"the snapshot", nil,`},
		}},
		{"R29/a_node_checks_what_it_chooses", "sim.TestR29AnOldBuildThatChoosesTheRaiseStops", wrongAnswer, []patch{
			{"replica.checkOwnLevel", `r.chosen.levels.Active`, `0`},
		}},
		{"R29/the_saved_checkpoint_is_checked", "sim.TestR29AnOldBuildDoesNotStart/on_a_newer_checkpoint", wrongAnswer, []patch{
			{"version.Saved", `c.Levels.Active`, `0`},
		}},
		{"R29/the_saved_log_is_checked", "sim.TestR29AnOldBuildDoesNotStart/on_a_newer_log", wrongAnswer, []patch{
			{"version.Saved", `levelOf(entries)`, `levelOf(nil)`},
		}},
		{"R29/the_machine_keeps_its_level", "sim.TestR29NodesGoBackUntilTheLevelIsRaised", wrongAnswer, []patch{
			{"kv.savedLevel", `level = wire.Level(n)`, `_ = n`},
		}},
	}...)
}
