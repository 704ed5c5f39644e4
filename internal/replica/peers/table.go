// Package peers is what a replica knows of the nodes: who runs under each name, what each has
// last said, which are silent, and how far apart they are.
//
//	table.go      the nodes, and counts of the voters among them
//	peer.go       one node
//	names.go      quick ways to find a name
//	hearing.go    which process a message is from (R3), and which nodes are silent
//	distance.go   round trips between any two nodes
//	circles.go    who reports to whom in a large cluster
//	each.go       the state that another package keeps for each node
//
// Only the replica calls the methods that change a Table. Its other parts read it.
package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// Max bounds the table, which also has strangers: nodes that are not members, as far as this one knows.
	Max = 1024

	// A stranger is forgotten once it has been silent for this long.
	strangerMemory = 10 * time.Second
)

// A Table has a Peer for this node, for every member, and for the strangers that have lately spoken.
//
// Invariant: byName has self and the others and nothing else, and every member of view is among them.
type Table struct {
	self    *Peer
	others  []*Peer // sorted by name; replaced and never changed, since a caller may be walking it
	byName  names
	voters  []*Peer // those of view, in its order
	keepers []*Peer // of those voters

	// Each peer has its own index below indexes: see Each.
	indexes     int
	freeIndexes []int

	cluster uint64       // zero while this node is empty
	view    *roster.View // as of the last slot chosen; it has no members while this node is empty

	reach        time.Duration // see MeasureReach
	takeoverTrip time.Duration // the round trip to the nearest majority without the leader

	largeCluster int // so many members make a cluster large
	gathering    gathering
}

// New returns the table of a node that is empty, and has heard nobody. A largeCluster of zero stands for the default.
func New(self wire.Peer, largeCluster int) *Table {
	t := &Table{
		self:         &Peer{Peer: self},
		indexes:      1,
		view:         roster.New(0, nil, roster.Default()),
		reach:        MaxExtraRoundTrip,
		largeCluster: cmp.Or(largeCluster, defaultLargeCluster),
	}
	t.self.Evidence.Meet(self.Incarnation)
	t.byName.all = map[wire.NodeID]*Peer{}
	t.byName.add(t.self)
	return t
}

// Self returns this node. It is never silent, so rules about all nodes need no special case.
func (t *Table) Self() *Peer { return t.self }

// Others returns all the other nodes, sorted by name. The caller must not change the slice.
func (t *Table) Others() []*Peer { return t.others }

// View returns the members and the roster, as of the last slot chosen.
func (t *Table) View() *roster.View { return t.view }

// Get returns the node with a name, or nil. It is never nil for a member.
func (t *Table) Get(node wire.NodeID) *Peer { return t.byName.get(node) }

// GetOrAdd is Get, but adds a silent node if there is none.
func (t *Table) GetOrAdd(node wire.NodeID) *Peer {
	p := t.Get(node)
	if p == nil {
		p = &Peer{Peer: wire.Peer{Node: node}, silent: true, index: t.takeIndex()}
		t.byName.add(p)
		t.others = append(slices.Clone(t.others), p)
		slices.SortFunc(t.others, func(a, b *Peer) int { return cmp.Compare(a.Node, b.Node) })
	}
	return p
}

// SetView takes this node's cluster, and the view as of the last slot chosen.
func (t *Table) SetView(cluster uint64, view *roster.View) {
	t.cluster, t.view = cluster, view
	for _, m := range view.Members {
		t.GetOrAdd(m.Node)
	}
	for _, p := range t.others {
		p.member, _ = view.Member(p.Node)
	}
	t.self.member, _ = view.Member(t.self.Node)
	t.keepers = nil
	for _, m := range view.Members {
		p := t.Get(m.Node)
		if m.Completes != "" {
			t.keepers = append(t.keepers, p)
		}
		p.place = 0
		for _, other := range view.Members {
			if !other.Voter && other.Region == m.Region && other.Node < m.Node {
				p.place++
			}
		}
	}
	t.voters = make([]*Peer, len(view.Voters))
	for i, v := range view.Voters {
		t.voters[i] = t.Get(v.Node)
	}
}

// ForgetStrangers drops the strangers that have long been silent, and returns their names.
func (t *Table) ForgetStrangers(now awake.Time) (forgotten []wire.NodeID) {
	for _, p := range t.others {
		if !p.IsMember() && now > p.heardAt.Add(strangerMemory) {
			forgotten = append(forgotten, p.Node)
			t.byName.remove(p)
			t.freeIndexes = append(t.freeIndexes, p.index)
			p.index = noIndex
		}
	}
	if len(forgotten) > 0 {
		t.others = slices.DeleteFunc(slices.Clone(t.others), func(p *Peer) bool { return p.index == noIndex })
	}
	return forgotten
}

// Saying returns the condition that a node's report has all of some flags.
func Saying(flags wire.Flags) func(*Peer) bool {
	return func(p *Peer) bool { return p.Is(flags) }
}

// ReplicaSaying is Saying for a voter, or for any of its keepers that is heard (R37).
func (t *Table) ReplicaSaying(flags wire.Flags) func(*Peer) bool {
	return func(voter *Peer) bool {
		return voter.Is(flags) || slices.ContainsFunc(t.keepers, func(p *Peer) bool { return p.member.Completes == voter.Node && !p.silent && p.Is(flags) })
	}
}

// Any is the condition that every node meets.
func Any(*Peer) bool { return true }

// CountVoters returns how many voters meet a condition. It counts this node, and no silent one.
func (t *Table) CountVoters(meets func(*Peer) bool) (n int) {
	for _, p := range t.voters {
		if !p.silent && meets(p) {
			n++
		}
	}
	return n
}

// HasMajority reports whether CountVoters finds a majority.
func (t *Table) HasMajority(meets func(*Peer) bool) bool {
	return t.CountVoters(meets) >= t.view.Majority()
}

// Voters returns the names of the voters that meet a condition, silent or not.
func (t *Table) Voters(meets func(*Peer) bool) (names []wire.NodeID) {
	for _, p := range t.voters {
		if meets(p) {
			names = append(names, p.Node)
		}
	}
	return names
}

// HeardMembers returns the names of the members that are not silent.
func (t *Table) HeardMembers() (names []wire.NodeID) {
	for _, m := range t.view.Members {
		if !t.Get(m.Node).silent {
			names = append(names, m.Node)
		}
	}
	return names
}

// LeasedReports returns the reports of the other nodes that are heard, and say that they hold a lease.
func (t *Table) LeasedReports() (reports []*wire.Report) {
	for _, p := range t.others {
		if !p.silent && p.Is(wire.Leased) {
			reports = append(reports, p.Report())
		}
	}
	return reports
}

// HasChosenBeyond reports whether another node that is heard has seen a later slot chosen.
func (t *Table) HasChosenBeyond(slot wire.Slot) bool {
	return slices.ContainsFunc(t.others, func(p *Peer) bool { return !p.silent && p.Report().Chosen > slot })
}

// IsInCluster reports whether another node says that it belongs to this one's cluster.
func (t *Table) IsInCluster(p *Peer) bool { return p.cluster == t.cluster }

// IsNeighbour reports whether a node is a member in this node's region.
func (t *Table) IsNeighbour(p *Peer) bool {
	return p.member.Region != "" && p.member.Region == t.self.member.Region
}

// UpstreamOf returns the node from which p says that it takes the log, or nil.
func (t *Table) UpstreamOf(p *Peer) *Peer { return t.Get(p.Report().Feed) }

// ReportOf returns a node's report and the process that made it, for release.Evidence. Both may be blank.
func (t *Table) ReportOf(node wire.NodeID) (wire.Incarnation, *wire.Report) {
	if p := t.Get(node); p != nil {
		return p.Evidence.From(), p.Report()
	}
	return 0, &wire.Report{}
}
