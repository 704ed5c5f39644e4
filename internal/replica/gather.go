package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// In a large cluster, prompt reports from everyone to everyone are too many. So the node
// that feeds a region speaks for it: its readers report their progress to it alone, it
// passes their receipts on to the other speakers, and it tells its readers what is released.
//
// This is only a short cut. A reader that its speaker does not list reports to everyone,
// and every reader still reports to every voter on each beat.

const (
	// defaultLargeCluster is how many members make gathering worth its two extra hops.
	defaultLargeCluster = 20

	// Reports to the inner circle are this far apart, times the size of the region, and
	// never closer than in a cluster of five.
	innerSpacing = reportSpacing / 4
	innerLeast   = 4 * reportSpacing

	// Readers of different regions need little of each other. With no news, they report
	// this far apart, times the size of the cluster.
	remoteSpacing = 4 * time.Millisecond
)

// A circle is the peers that get reports at one pace.
type circle int

const (
	outer  circle = iota // all peers, unless the cluster is large
	inner                // a speaker's readers and the other speakers, or a reader's speaker
	remote               // to a reader, the readers of other regions
)

// gathering is this node's part in that.
type gathering struct {
	readers    []wire.Peer // that it speaks for; replaced, never changed, as reports share it
	spokenFor  bool
	regionSize int
}

func (r *Replica) large() bool {
	return !r.empty() && len(r.chosen.view.Members) >= cmp.Or(r.cfg.Tuning.LargeCluster, defaultLargeCluster)
}

// speaks reports whether a member brings the log into its region.
func (r *Replica) speaks(p *peer) bool {
	feed := r.byName[p.report().Feed]
	return p.member.Voter || (p.member.Node != "" && feed != nil && feed.member.Region != p.member.Region)
}

// drawCircles works out whom this node speaks for, and sorts its peers into circles.
func (r *Replica) drawCircles() {
	large, speaker := r.large(), r.large() && r.speaks(r.self)
	g := gathering{regionSize: 1}
	for _, p := range r.peers {
		neighbour := r.sameRegion(p)
		if neighbour {
			g.regionSize++
		}
		switch {
		case !large || p.member.Node == "":
			p.circle = outer
		case speaker && neighbour && r.mayGather(p):
			p.circle, g.readers = inner, append(g.readers, p.Peer)
		case speaker && r.speaks(p) && !p.silent:
			p.circle = inner
		case p.Node == r.reports.feed && !p.silent && slices.Contains(p.report().Gathered, r.self.Peer):
			p.circle, g.spokenFor = inner, true
		case r.isRemote(p):
			p.circle = remote
		default:
			p.circle = outer
		}
	}
	r.gathering = g
}

// mayGather leaves out a reader that would only hold back the receipts of the others. One
// that stays late then reports for itself, and the other voters can judge it closely (R10).
func (r *Replica) mayGather(p *peer) bool {
	fed := !p.member.Voter && p.report().Feed == r.self.Node && p.report().Lead.Ballot == r.lead.Ballot
	return fed && !p.silent && p.is(wire.Leased) && p.standing.Admitted() && r.roundTrip(r.self, p) < lateSlack
}

// isSecondHand reports whether another node brings p's receipts.
func (r *Replica) isSecondHand(p *peer) bool {
	feed := r.byName[p.report().Feed]
	return feed != nil && feed != r.self && slices.Contains(feed.report().Gathered, p.Peer)
}

// isRemote leaves out a peer that is still empty, as it cannot know that the cluster is large.
func (r *Replica) isRemote(p *peer) bool {
	return r.large() && !r.isVoter() && p.cluster == r.cluster && p.member.Node != "" && !p.member.Voter && !r.sameRegion(p)
}

// missedByVoters reports whether a majority of voters, who hear every reader on each beat,
// call p silent.
func (r *Replica) missedByVoters(p *peer) bool {
	return r.countVoters(func(voter *peer) bool { return !voter.report().Hears(p.Node) }) >= r.chosen.view.Majority()
}

func (r *Replica) innerGap() time.Duration {
	return min(max(innerSpacing*time.Duration(r.gathering.regionSize), innerLeast), beat)
}

func (r *Replica) remoteGap() time.Duration {
	return max(remoteSpacing*time.Duration(len(r.peers)), beat)
}

// gatheredThrough returns the slot through which all of this node's readers have reported
// receiving the log, at this node's ballot (R3, R6).
func (r *Replica) gatheredThrough() wire.Slot {
	var through wire.Slot
	for i, reader := range r.gathering.readers {
		p := r.byName[reader.Node]
		if p == nil {
			return 0
		}
		received, _ := p.evidence.Receipt(reader.Incarnation, r.lead.Ballot)
		if i == 0 || received < through {
			through = received
		}
	}
	return through
}

// creditGathered takes a speaker's word for its readers' receipts.
func (r *Replica) creditGathered(report *wire.Report) {
	for _, reader := range report.Gathered {
		if p := r.byName[reader.Node]; p != nil && p != r.self {
			p.evidence.CreditReceipt(reader.Incarnation, report.Lead.Ballot, report.GatheredThrough)
		}
	}
}
