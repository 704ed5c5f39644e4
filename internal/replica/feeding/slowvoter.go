package feeding

import (
	"slices"

	"github.com/perchdb/perch/internal/replica/peers"
)

// A voter on a crowded host is seldom quiet for long, yet may get the log too late for the horizons (R32). Its region's
// first reader then shuns it, and brings a second copy from afar. The other readers keep their places in the tree,
// and each leaves its reads to a neighbour whenever that has the earlier copy.
//
// The voter is blamed only while most others are in time. Otherwise the leader is the cause, and a copy would add to that.

type slowVoter struct {
	blame   blame
	shunned *peers.Peer // or nil
}

// reviewVoter decides whether this reader shuns the voter of its region.
func (f *Feeder) reviewVoter(v *View) {
	s, others := &f.slowVoter, f.peers.Others()
	i := slices.IndexFunc(others, func(p *peers.Peer) bool { return p.IsVoter() && f.isFitNeighbour(p) })
	isInTime := func(p *peers.Peer) bool { return p.Report().Covered+f.peers.RoundTripTo(p)/2 > v.Clock }
	s.blame.review(v.Now, i >= 0 && v.IsHasty && others[i].Report().Covered != 0 && !isInTime(others[i]) && f.mostFarVoters(isInTime))
	switch {
	case i < 0 || !s.blame.stands || f.self.IsVoter() || !f.isFirstReader():
		s.shunned = nil
	case s.blame.time >= standingBlame:
		s.shunned = others[i]
	}
}
