package mutants

import "fmt"

// An assertion stops a node before a missing guard can give a wrong answer. That would hide whether
// the tests can see that answer, so assertions are off for every mutant but those in this file.
const assertedMutants = "invariant/"

var brokenInvariant = failure{"broken invariant", `s: panic in .*broken invariant`}

func (tr *tree) muteAssertions() {
	for _, name := range []string{"replica.assert", "phase.assert", "store.assert", "kv.assert"} {
		tr.functions[name].copies += fmt.Sprintf(
			"\nif n := len(%[1]q); mutant != \"\" && mutant[:min(n, len(mutant))] != %[1]q {\nreturn\n}\n", assertedMutants)
	}
}

func init() {
	table = append(table, []mutant{
		{"invariant/marks", "sim.TestR7ReceivedWriteHoldsReads", brokenInvariant, []patch{
			{"replica.Replica.mark", `if s.footprint.Writes &&`, `if false &&`},
		}},
		{"invariant/frozen_leader", "sim.TestR14FrozenProcessTakesNoPartInItsEra/leader", brokenInvariant, []patch{
			{"replica.recoveryHost.Freeze", `h.leader = nil`, ``},
		}},
		{"invariant/votes", "sim.TestR6LeftoversAreNotVotes", brokenInvariant, []patch{
			{"paxos.Log.Doubt", `min(l.accepted, l.chosen)`, `l.accepted`},
		}},
		{"invariant/permit_before_report", "sim.TestR7ReceivedWriteHoldsReads", brokenInvariant, []patch{
			{"replica.Replica.Flush", `r.updatePermit()`, `defer r.updatePermit()`},
		}},
	}...)
}
