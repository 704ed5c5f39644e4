package mutants

// These are the guards that keep commands in order when they run away from the loop.
func init() {
	table = append(table, []mutant{
		{"jobs/marks_stay_until_the_commit", "sim.TestAWriteOnAWorkerStillHoldsReads", wrongAnswer, []patch{
			{"replica.Replica.startSlot", `q.waiting = append(q.waiting, s)`, `q.waiting = append(q.waiting, s); r.unmark(s)`},
		}},
		{"jobs/a_key_stands_still", "sim.TestJobsOnOneKeyRunInLogOrder", wrongAnswer, []patch{
			{"release.Tracker.NextReleased", `return w.value, true`, `for _, f := range w.followers { t.satisfy(f) }; w.followers = nil; return w.value, true`},
		}},
		{"jobs/a_chain_commits_in_order", "sim.TestAChainRunsSideBySideAndShowsInOrder", wrongAnswer, []patch{
			{"release.Tracker.Commit", `if w.behind {`, `if false {`},
		}},
		{"jobs/a_chain_runs_side_by_side", "sim.TestAChainRunsSideBySideAndShowsInOrder", timing, []patch{
			{"release.Tracker.Add", `w.behind = true`, `w.behind = true; w.follow(earlier)`},
		}},
		{"jobs/a_snapshot_voids_them", "sim.TestASnapshotOvertakesAJob", crash, []patch{
			{"replica.Replica.Finished", `s.number <= r.settled.slot`, `false`},
		}},
		{"jobs/a_slow_command_is_on_no_chain", "sim.TestASlowCommandDelaysOnlyWhatMustFollowIt/disk", timing, []patch{
			{"replica.Replica.stamp", `Slow: f.Slow`, `Slow: false`},
		}},
		{"jobs/the_origin_says_what_is_slow", "sim.TestASlowCommandDelaysOnlyWhatMustFollowIt/processor", timing, []patch{
			{"kv.quote.Commit", `q.work > admission.LongWork`, `false`},
		}},
		{"jobs/its_followers_are_on_no_chain", "sim.TestASlowCommandDelaysOnlyWhatMustFollowIt/disk", timing, []patch{
			{"replica.Replica.stamp", `, Hashes: f.Hashes, Ties: f.Ties`, ``},
		}},
		{"work/a_stall_is_no_overload", "sim.TestAStallAtAHighRateRefusesNothing", noProgress, []patch{
			{"replica.pressure.noteOverdue", `p.before = p.usual`, ``},
		}},
		{"jobs/a_try_leaves_no_changes", "kv.TestACommandHasOneResultWhereverItRuns", unitTest, []patch{
			{"kv.op.run", `o.changes = o.changes[:0]`, ``},
		}},
		{"jobs/a_try_leaves_the_entry", "kv.TestACommandHasOneResultWhereverItRuns", unitTest, []patch{
			{"kv.op.run", `o.entry = entry`, `_ = entry`},
		}},
	}...)
}
