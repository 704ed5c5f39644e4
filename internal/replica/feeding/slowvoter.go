package feeding

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A voter on a crowded host is seldom quiet for long, yet may get the log too late for the horizons (R32). Its region's
// first reader then shuns it, and brings a second copy from afar. The other readers keep their places in the tree,
// and each leaves its reads to a neighbour whenever that has the earlier copy.
//
// The voter is blamed only while most others are in time. Otherwise the leader is the cause, and a copy would add to that.

const (
	// A voter is shunned once it has this much blame, which one ordinary freeze does not bring, and until it has none.
	shunningBlame = 250 * time.Millisecond
	maxBlame      = 2 * shunningBlame

	// Blame fades so many times more slowly than it grows.
	forgiveness = 50
)

type slowVoter struct {
	blame      time.Duration
	reviewedAt awake.Time
	shunned    *peers.Peer // or nil
}

// reviewVoter decides whether this reader shuns the voter of its region.
func (f *Feeder) reviewVoter(v *View) {
	s := &f.slowVoter
	elapsed := min(v.Now.Sub(s.reviewedAt), peers.Beat)
	s.reviewedAt = v.Now
	others := f.peers.Others()
	i := slices.IndexFunc(others, func(p *peers.Peer) bool { return p.IsVoter() && f.isFitNeighbour(p) })
	isInTime := func(p *peers.Peer) bool { return p.Report().Covered+f.peers.RoundTripTo(p)/2 > v.Clock }
	if i >= 0 && v.IsHasty && others[i].Report().Covered != 0 && !isInTime(others[i]) && f.mostFarVoters(isInTime) {
		s.blame = min(s.blame+elapsed, maxBlame)
	} else {
		s.blame = max(s.blame-elapsed/forgiveness, 0)
	}
	switch {
	case i < 0 || s.blame == 0 || f.self.IsVoter() || !f.isFirstReader():
		s.shunned = nil
	case s.blame >= shunningBlame:
		s.shunned = others[i]
	}
}
