package agreement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// open starts a dispute, unless that voter is in one or has lost one.
func (t *Tally) open(d wire.Dispute, what string) {
	v := t.verdict(d.Voter)
	if !v.hasDiffered {
		v.hasDiffered = true
		t.differences++
		t.cfg.Log.Error(what, "peer", d.Voter)
	}
	if !v.isOutvoted && t.disputeWith(d.Voter) < 0 {
		t.disputes = append(slices.Clip(t.disputes), d)
	}
}

func (t *Tally) disputeWith(node wire.NodeID) int {
	return slices.IndexFunc(t.disputes, func(d wire.Dispute) bool { return d.Voter == node })
}

func (t *Tally) endDisputes() {
	if len(t.disputes) > 0 {
		t.disputes = slices.DeleteFunc(slices.Clone(t.disputes), t.isOver)
	}
}

// isOver reports whether a dispute has ended. That the other side is silent does not end it.
func (t *Tally) isOver(d wire.Dispute) bool {
	i := slices.IndexFunc(t.voters, func(voter Voter) bool { return voter.Node == d.Voter })
	if i < 0 {
		return true // It was removed.
	}
	if t.voters[i].Empty {
		return true
	}
	sides := func(voter Voter) bool { return t.sidesWithThisNode(voter, d) }
	vouches := func(voter Voter) bool { return sides(voter) && (!d.ByAudit || !t.verdict(voter.Node).auditIsCopied) }
	if t.hasMajority(vouches) {
		t.verdict(d.Voter).isOutvoted = true
		return true
	}
	return sides(t.voters[i]) // One of the two has other data now.
}

// sidesWithThisNode reports whether a voter has shown this node's result in a way that bears on a dispute.
// An outcome from before the difference shows nothing, and no outcome shows what only an audit could.
func (t *Tally) sidesWithThisNode(voter Voter, d wire.Dispute) bool {
	v := t.verdict(voter.Node)
	if d.ByAudit {
		return v.audit.Slot >= d.Slot && v.audit == t.Audited()
	}
	return v.agrees && v.outcome.Slot >= d.Slot
}

// IsDisputed reports whether the node is in a dispute. Peers then ask it for no snapshot, since that might spread
// the wrong result. A founder of a forced recovery is the exception (R14). It copies the node all the same, and then
// agrees with it, which ends a dispute between the two whichever was right. The founder keeps a copy of its own data.
func (t *Tally) IsDisputed() bool { return len(t.disputes) > 0 }

// Disputes returns what the node must save.
func (t *Tally) Disputes() []wire.Dispute { return t.disputes }

// WhyNoSnapshot is the reason of an empty node whose peers are in a dispute.
const WhyNoSnapshot = "it has no data, and can copy none while the voters' data differs: see the reason at a voter"

// WhyRefusing says why Answers is false, and what an operator can do.
func (t *Tally) WhyRefusing() string {
	const remedy = "choose the side whose data you trust, run `perch member remove` on any voter that is empty and then on each node of the other side, and add new nodes in their place"
	if t.IsDisputed() {
		var names []string
		for _, d := range t.disputes {
			if slices.ContainsFunc(t.voters, func(v Voter) bool { return v.Node == d.Voter && !v.Share.IsWhole() }) {
				d.Voter += " or its keepers"
			}
			names = append(names, string(d.Voter))
		}
		return fmt.Sprintf("its data differs from that of %s, and no majority of voters sides with either, so it votes but refuses clients: start any voter that is down or, if all run, %s",
			strings.Join(names, ", "), remedy)
	}
	if t.copiesDisputed() {
		return fmt.Sprintf("its data is a copy of that of %s, which differs from another voter's: see the reason there, and empty this node if %[1]s proves wrong", t.cfg.Source())
	}
	return "it waits to compare its data with that of the voters"
}
