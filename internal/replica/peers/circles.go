package peers

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// In a large cluster, prompt reports from everyone to everyone are too many. So the node that brings the log
// into a region is its aggregator. Its readers report their progress to it alone. It passes their receipts
// on to the other aggregators, and tells its readers what is released.
//
// This is only a short cut. A reader that its aggregator does not list reports to everyone,
// and every reader still reports to every voter on each beat.

const (
	// defaultLargeCluster is how many members make gathering worth its two extra hops.
	defaultLargeCluster = 20

	// The log is followed upstream for this many hops at most, since old reports may show a cycle.
	maxDepth = 6

	// Reports of progress are at least this far apart, times the number of peers,
	// so a node sends and handles about the same number in a cluster of any size.
	reportSpacing = 400 * time.Microsecond

	// Reports to the inner circle are this far apart, times the size of the region, and
	// never closer than in a cluster of five.
	innerSpacing = reportSpacing / 4
	minInnerGap  = 4 * reportSpacing

	// Readers of different regions need little of each other. With no news, they report
	// this far apart, times the size of the cluster.
	remoteSpacing = 4 * time.Millisecond
)

// A Circle is the nodes that get this node's reports at one pace.
type Circle int

// The circles.
const (
	Outer  Circle = iota // all nodes, unless the cluster is large
	Inner                // an aggregator's readers and the other aggregators, or a reader's aggregator
	Remote               // to a reader, the readers of other regions
)

// Circle returns where DrawCircles last put the node.
func (p *Peer) Circle() Circle { return p.circle }

// gathering is this node's part in that.
type gathering struct {
	readers       []wire.Peer // whose receipts it passes on; replaced, never changed, as reports share it
	hasAggregator bool
	regionSize    int
}

// IsLarge reports whether the cluster has so many members that reports are gathered.
func (t *Table) IsLarge() bool { return len(t.view.Members) >= t.largeCluster }

// DrawCircles works out whose receipts this node passes on, and sorts the others into circles.
// It is given this node's upstream and its ballot.
func (t *Table) DrawCircles(upstream wire.NodeID, ballot wire.Ballot) {
	isLarge := t.IsLarge()
	aggregates := isLarge && t.isAggregator(t.self)
	aggregator := t.aggregatorFrom(t.Get(upstream))
	g := gathering{regionSize: 1}
	for _, p := range t.others {
		isNeighbour := t.IsNeighbour(p)
		if isNeighbour {
			g.regionSize++
		}
		switch {
		case !isLarge || !p.IsMember():
			p.circle = Outer
		case aggregates && isNeighbour && t.mayGather(p, ballot):
			p.circle, g.readers = Inner, append(g.readers, p.Peer)
		case aggregates && t.isAggregator(p) && !p.silent:
			p.circle = Inner
		case p == aggregator && !p.silent && slices.Contains(p.Report().Gathered, t.self.Peer):
			p.circle, g.hasAggregator = Inner, true
		case t.isRemote(p):
			p.circle = Remote
		default:
			p.circle = Outer
		}
	}
	t.gathering = g
}

// isAggregator reports whether a member brings the log into its region.
func (t *Table) isAggregator(p *Peer) bool {
	upstream := t.UpstreamOf(p)
	return p.IsVoter() || (p.IsMember() && upstream != nil && upstream.member.Region != p.member.Region)
}

// aggregatorFrom follows the log upstream from a node, which may be nil, to the first aggregator. It returns nil if it finds none.
func (t *Table) aggregatorFrom(p *Peer) *Peer {
	for range maxDepth {
		if p == nil || t.isAggregator(p) {
			return p
		}
		p = t.UpstreamOf(p)
	}
	return nil
}

// mayGather leaves out a reader that would only hold back the receipts of the others. One
// that stays late then reports for itself, and the other voters can judge it closely (R10).
func (t *Table) mayGather(p *Peer, ballot wire.Ballot) bool {
	isFed := !p.IsVoter() && t.aggregatorFrom(t.UpstreamOf(p)) == t.self && p.Report().Lead.Ballot == ballot
	return isFed && !p.silent && p.Is(wire.Leased) && p.Standing.Admitted() && t.RoundTripTo(p) < LateSlack
}

// isRemote leaves out a node that is still empty, as it cannot know that the cluster is large.
func (t *Table) isRemote(p *Peer) bool {
	return t.IsLarge() && !t.self.IsVoter() && t.IsInCluster(p) && p.IsMember() && !p.IsVoter() && !t.IsNeighbour(p)
}

// HasAggregator reports whether another node passes on this one's receipts.
func (t *Table) HasAggregator() bool { return t.gathering.hasAggregator }

// IsSecondHand reports whether another node brings p's receipts.
func (t *Table) IsSecondHand(p *Peer) bool {
	aggregator := t.aggregatorFrom(t.UpstreamOf(p))
	return aggregator != nil && aggregator != t.self && slices.Contains(aggregator.Report().Gathered, p.Peer)
}

// ReportGap returns how long progress may wait for a report to all.
func (t *Table) ReportGap() time.Duration {
	return min(reportSpacing*time.Duration(len(t.others)), Beat)
}

// InnerGap returns how long it may wait for a report to the inner circle.
func (t *Table) InnerGap() time.Duration {
	return min(max(innerSpacing*time.Duration(t.gathering.regionSize), minInnerGap), Beat)
}

// RemoteGap returns how long a remote node goes without a report if there is no news.
func (t *Table) RemoteGap() time.Duration {
	return max(remoteSpacing*time.Duration(len(t.others)), Beat)
}

// Gathered returns the readers whose receipts this node passes on. The slice never changes.
func (t *Table) Gathered() []wire.Peer { return t.gathering.readers }

// GatheredThrough returns the slot through which all of them have reported receiving the log of a ballot (R3, R6).
func (t *Table) GatheredThrough(ballot wire.Ballot) wire.Slot {
	var through wire.Slot
	for i, reader := range t.gathering.readers {
		p := t.Get(reader.Node)
		if p == nil {
			return 0
		}
		received, _ := p.Evidence.Receipt(reader.Incarnation, ballot)
		if i == 0 || received < through {
			through = received
		}
	}
	return through
}

// CreditGathered takes an aggregator's word for its readers' receipts.
func (t *Table) CreditGathered(report *wire.Report) {
	for _, reader := range report.Gathered {
		if p := t.Get(reader.Node); p != nil && p != t.self {
			p.Evidence.CreditReceipt(reader.Incarnation, report.Lead.Ballot, report.GatheredThrough)
		}
	}
}
