// Package roster says who is in the cluster and who responds for which keys.
package roster

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// View is the membership and the roster as of one slot.
//
// Both are state in the log, so every node passes through the same views. A
// view never changes: each change makes a new one, and a write that is still
// waiting for its release keeps the audiences of the view it was chosen in.
type View struct {
	Version uint64        // counts membership changes
	Members []wire.Member // sorted by name
	Ranges  []wire.Range  // sorted; the first starts at ""; neighbours differ
	Voters  []wire.Peer   // sorted by name

	audiences []*Audience          // one for each range; equal ones are shared
	groups    map[string]*Audience // by prefix
	everyone  *Audience
	nobody    *Audience
}

// Audience is who must be heard from before a slot is released (R5).
type Audience struct {
	Voters     []wire.Peer
	Responders []wire.NodeID // sorted
}

// Includes reports whether node is one of the responders.
func (a *Audience) Includes(node wire.NodeID) bool {
	_, found := slices.BinarySearch(a.Responders, node)
	return found
}

// Covers reports whether every responder of another audience is one of this one's.
func (a *Audience) Covers(other *Audience) bool {
	return a == other || !slices.ContainsFunc(other.Responders, func(n wire.NodeID) bool { return !a.Includes(n) })
}

// Default returns the roster of a new cluster: everyone responds for everything.
func Default() []wire.Range {
	return []wire.Range{{Responders: []string{wire.Everyone}}}
}

// New returns a view of the given members, in any order, and sorted ranges.
func New(version uint64, members []wire.Member, ranges []wire.Range) *View {
	v := &View{Version: version, Members: slices.Clone(members), Ranges: ranges}
	slices.SortFunc(v.Members, func(a, b wire.Member) int { return cmp.Compare(a.Node, b.Node) })
	for _, m := range v.Members {
		if m.Voter {
			v.Voters = append(v.Voters, wire.Peer{Node: m.Node, Incarnation: m.Incarnation})
		}
	}
	v.nobody = v.audience(nil)
	v.everyone = v.audience([]string{wire.Everyone})
	shared := map[string]*Audience{wire.Everyone: v.everyone}
	for _, r := range ranges {
		name := strings.Join(r.Responders, "\x00")
		if shared[name] == nil {
			shared[name] = v.audience(r.Responders)
		}
		v.audiences = append(v.audiences, shared[name])
	}
	v.groups = v.groupAudiences()
	return v
}

func (v *View) audience(responders []string) *Audience {
	a := &Audience{Voters: v.Voters}
	for _, m := range v.Members {
		if Names(responders, m) {
			a.Responders = append(a.Responders, m.Node)
		}
	}
	return a
}

// Names reports whether a list of responders takes in m.
func Names(responders []string, m wire.Member) bool {
	return slices.ContainsFunc(responders, func(name string) bool {
		return name == wire.Everyone || name == string(m.Node) || name == m.Region
	})
}

// Member looks a node up.
func (v *View) Member(node wire.NodeID) (wire.Member, bool) {
	i, found := v.index(node)
	if !found {
		return wire.Member{}, false
	}
	return v.Members[i], true
}

func (v *View) index(node wire.NodeID) (int, bool) {
	return sort.Find(len(v.Members), func(i int) int { return strings.Compare(string(node), string(v.Members[i].Node)) })
}

// Majority returns the number of voters that make one.
func (v *View) Majority() int { return len(v.Voters)/2 + 1 }

// AllResponders returns an audience that has the responders of every key.
func (v *View) AllResponders() (widest *Audience) {
	for i := range v.Ranges {
		widest = v.Widen(widest, v.AudienceOf(i))
	}
	return widest
}

// Audience returns the audience of a write to key.
func (v *View) Audience(key []byte) *Audience {
	if IsWholeGroup(key) { // R23
		return v.groups[string(key)]
	}
	return v.audiences[v.RangeOf(key)]
}

// AudienceOf returns the audience of the i-th range.
func (v *View) AudienceOf(i int) *Audience { return v.audiences[i] }

// RangeOf returns the index of the range that has a key.
func (v *View) RangeOf(key []byte) int {
	later := v.Ranges[1:] // The first starts before every key, and is often the only one.
	return sort.Search(len(later), func(i int) bool { return later[i].Start > string(key) })
}

// Everyone returns the audience in which all members respond.
func (v *View) Everyone() *Audience { return v.everyone }

// Nobody returns the audience with no responders.
func (v *View) Nobody() *Audience { return v.nobody }

// ChangeAudience returns the audience of a roster change: the interval's old
// responders and its new ones (R8).
func (v *View) ChangeAudience(c *wire.RosterChange) *Audience {
	responders := slices.Clone(c.Responders)
	for i, r := range v.Ranges {
		if v.Span(i).Overlaps(Span{c.Start, c.End}) {
			responders = append(responders, r.Responders...)
		}
	}
	return v.audience(responders)
}

// Span returns the keys of the i-th range.
func (v *View) Span(i int) Span {
	s := Span{Start: v.Ranges[i].Start}
	if i+1 < len(v.Ranges) {
		s.End = v.Ranges[i+1].Start
	}
	return s
}

// Coverage returns the keys for which m responds.
func (v *View) Coverage(m wire.Member) Keys {
	var keys Keys
	for i, r := range v.Ranges {
		if Names(r.Responders, m) {
			keys = keys.extend(v.Span(i))
		}
	}
	return keys
}

// Widen returns an audience that has the responders of both. That is the first if it will do. The first may be nil.
func (v *View) Widen(first, second *Audience) *Audience {
	switch {
	case first == second || first != nil && first.Covers(second):
		return first
	case first == nil || second.Covers(first):
		return second
	}
	return v.Everyone()
}
