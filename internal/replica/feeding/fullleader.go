package feeding

import (
	"slices"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// When the leader's way out is full, its links share it unevenly. The voters that get least then seem to be at fault, and
// their regions' second copies would make the log later for all. Other voters cannot show that by being current,
// since a slot is chosen only once most have it. So a region's first reader times them against the leader's own reports.
//
// While most have lately been late by that measure, or writes are being held back, the leader sends one copy to each region.
// A second comes from another voter.

type fullLeader struct {
	lead    wire.Lead
	ordered health.Timeline // when the leader's reports told of each slot
	blame   blame
}

// reviewLeader decides whether this reader must spare the leader.
func (f *Feeder) reviewLeader(v *View) {
	l, leader := &f.fullLeader, f.peers.Get(v.Lead.Leader.Node)
	if l.lead != v.Lead {
		*l = fullLeader{lead: v.Lead}
	}
	if f.self.IsVoter() || leader == nil || !leader.Is(wire.Leading) || !f.isCostly(v) {
		l.blame.review(v.Now, false)
		return
	}
	l.ordered.Note(v.Now, leader.Report().Received)
	isPrompt := func(p *peers.Peer) bool {
		t := f.peers
		detour := (t.RoundTrip(leader, p) + t.RoundTripTo(p) - t.RoundTripTo(leader)) / 2
		return l.ordered.Lag(v.Now, p.Report().Received) <= detour+t.ReportGap()+peers.LateSlack
	}
	isLate := v.IsSettled && f.isFirstReader() && !f.mostFarVoters(isPrompt)
	if l.blame.review(v.Now, isLate || f.manyHoldWritesBack()); isLate && l.blame.stands { // The voter was not to blame, or not alone.
		f.slowVoter = slowVoter{}
	}
}

// manyHoldWritesBack reports whether over a third of the nodes do. That keeps the log prompt, however full the leader's
// way out is. If something else is short, a copy by way of another voter is still quicker than those writes' wait.
func (f *Feeder) manyHoldWritesBack() bool {
	holding := 0
	for _, p := range f.peers.Others() {
		if !p.IsSilent() && p.Is(wire.Refusing) {
			holding++
		}
	}
	return 3*holding > len(f.peers.Others())
}

// hasNoRoomForRegion reports whether a peer is a leader whose way out is full, and that already sends this region the log.
func (f *Feeder) hasNoRoomForRegion(p *peers.Peer) bool {
	isFedByIt := func(q *peers.Peer) bool {
		return q.IsVoter() && f.peers.IsNeighbour(q) && !q.IsSilent() && q.Report().Feed == p.Node
	}
	return f.fullLeader.blame.stands && p.Is(wire.Leading) && !f.peers.IsNeighbour(p) && slices.ContainsFunc(f.peers.Others(), isFedByIt)
}
