package roster

import (
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// WithMembership returns the view after w, if that is a join or a membership
// change whose condition holds, and otherwise v itself.
//
// These two depend on nothing but the view, not even on their origin's
// sequence, so a new leader can tell from a log tail alone who votes on each
// slot of it.
func (v *View) WithMembership(w *wire.Write) *View {
	switch {
	case w.Join != nil:
		return v.withJoin(w.Join)
	case w.Members != nil && w.Members.Base == v.Version && len(VotersOf(w.Members.Members)) > 0:
		// A node may have joined with another share since the change was proposed (R37).
		if next := v.WithMembers(w.Members.Members); next.HasWholeReplicas() && v.keepsKeepers(next) {
			return next
		}
	}
	return v
}

func (v *View) withJoin(j *wire.Join) *View {
	i, found := v.index(j.Peer.Node)
	if !found || v.Members[i].Incarnation != j.Replaces {
		return v
	}
	if j.Before != 0 && v.Version >= j.Before {
		return v
	}
	members := v.WithShare(j.Peer.Node, j.Share, HasEverJoined)
	members[i].Incarnation = j.Peer.Incarnation
	if next := New(v.Version, members, v.Ranges); next.HasWholeReplicas() {
		return next
	}
	return v
}

// WithShare returns the members, with another share for one of them. If its replica then lacks bins, fit spares become their keepers (R37).
func (v *View) WithShare(node wire.NodeID, part share.Share, isFit func(wire.Member) bool) []wire.Member {
	i, _ := v.index(node)
	members := slices.Clone(v.Members)
	members[i].Share = part
	if voter := ReplicaOf(members[i]); voter != "" && part != v.Members[i].Share {
		return Completed(members, voter, isFit)
	}
	return members
}

// HasEverJoined is the condition under which a join makes a spare a keeper.
func HasEverJoined(m wire.Member) bool { return m.Incarnation != 0 }

// keepsKeepers reports whether each keeper that stays a member stays with its voter, if that still has a share.
// A join can name a keeper, and a change of members that was proposed before it must not undo that.
func (v *View) keepsKeepers(next *View) bool {
	return !slices.ContainsFunc(next.Members, func(m wire.Member) bool {
		old, _ := v.Member(m.Node)
		voter, _ := next.Member(old.Completes)
		return isPartialVoter(voter) && m.Completes != old.Completes
	})
}

// WithMembers returns the view with the given members. Those that stay keep their
// incarnations, shares and drains.
func (v *View) WithMembers(members []wire.Member) *View {
	members = slices.Clone(members)
	for i, m := range members {
		old, stays := v.Member(m.Node)
		members[i].Incarnation, members[i].Drained = old.Incarnation, old.Drained
		if stays {
			members[i].Share = old.Share
		}
	}
	return New(v.Version+1, members, v.Ranges)
}

// VotersOf returns the names of the voters among members.
func VotersOf(members []wire.Member) []wire.NodeID {
	var voters []wire.NodeID
	for _, m := range members {
		if m.Voter {
			voters = append(voters, m.Node)
		}
	}
	return voters
}

// WithRoster returns the view after c, or v itself if c has no effect.
func (v *View) WithRoster(c *wire.RosterChange) *View {
	changed := Span{c.Start, c.End}
	if changed.empty() || (c.Planned && v.overrules(c)) {
		return v
	}
	var ranges []wire.Range
	for _, r := range v.Ranges {
		if r.Start < c.Start {
			ranges = appendRange(ranges, r)
		}
	}
	responders := slices.Compact(slices.Sorted(slices.Values(c.Responders)))
	ranges = appendRange(ranges, wire.Range{Start: c.Start, Responders: responders, Pinned: c.Pinned, Budget: c.Budget})
	for i, r := range v.Ranges {
		if c.End != "" && v.Span(i).Overlaps(Span{Start: c.End}) {
			r.Start = max(r.Start, c.End)
			ranges = appendRange(ranges, r)
		}
	}
	if c.Bounded && v.outgrownBy(ranges, c.Share) {
		return v
	}
	return New(v.Version, v.Members, ranges)
}

// The roster is part of every checkpoint and every status, so orders must keep it small. Every
// node applies these bounds in log order, which orders given at the same time cannot get round.
// They decide what entries in a log do, so they and weigh must never change.
const (
	MaxBytes      = 256 << 10
	MaxShareBytes = 32 << 10 // of the ranges under the prefix that one user administers

	rangeOverhead = 64
)

// outgrownBy reports whether new ranges would pass a bound. Whatever does not enlarge the roster
// is allowed, so that one which an earlier release let grow can be cut down.
func (v *View) outgrownBy(ranges []wire.Range, share string) bool {
	if weigh(ranges, "") > max(MaxBytes, weigh(v.Ranges, "")) {
		return true
	}
	return share != "" && weigh(ranges, share) > max(MaxShareBytes, weigh(v.Ranges, share))
}

// weigh returns the size of the ranges that start under a prefix.
func weigh(ranges []wire.Range, prefix string) (bytes int) {
	for _, r := range ranges {
		if !strings.HasPrefix(r.Start, prefix) {
			continue
		}
		bytes += rangeOverhead + len(r.Start)
		for _, name := range r.Responders {
			bytes += len(name)
		}
	}
	return bytes
}

// overrules reports whether an operator has given an order that a planned change
// would undo.
func (v *View) overrules(c *wire.RosterChange) bool {
	for i, r := range v.Ranges {
		if (r.Pinned || r.Budget != c.Budget) && v.Span(i).Overlaps(Span{c.Start, c.End}) {
			return true
		}
	}
	return false
}

// appendRange adds r, unless the last range can simply go on.
func appendRange(ranges []wire.Range, r wire.Range) []wire.Range {
	if n := len(ranges); n > 0 && ranges[n-1].SameSetting(r) {
		return ranges
	}
	return append(ranges, r)
}
