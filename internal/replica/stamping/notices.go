package stamping

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// SuitsNotices reports whether the cluster can afford notices. Without stop times, one would hold reads
// for the whole of a write's time. In a large cluster, each origin would have too many nodes to tell.
func (s *Stamper) SuitsNotices() bool { return s.clocks.Wall.Relies() && !s.peers.IsLarge() }

// allKeepTime reports whether every responder heeds stop times. At one that does not, notices would hold reads for longer than slots do.
func (s *Stamper) allKeepTime(now awake.Time) bool {
	return !slices.ContainsFunc(s.peers.Others(), func(p *peers.Peer) bool {
		if p.IsSilent() || !p.Is(wire.Leased) {
			return false
		}
		return p.Is(wire.BadClock) || !s.KeepsTime(now, p)
	})
}

// timings remembers how this node announces the writes to each audience, until the surveys may have changed.
type timings struct {
	leader     wire.NodeID
	madeAt     awake.Time
	byAudience map[*roster.Audience]schedule.Announcement
}

// Timing says how to announce a write to some keys. It goes by the audience that needs the longest hold.
func (s *Stamper) Timing(v View, keys [][]byte) (longest schedule.Announcement) {
	for _, key := range keys {
		if timing := s.timingFor(v, s.peers.View().Audience(key)); timing.Hold >= longest.Hold {
			longest = timing
		}
	}
	return longest
}

func (s *Stamper) timingFor(v View, audience *roster.Audience) schedule.Announcement {
	t := &s.timings
	if t.leader != v.Leader || v.Now > t.madeAt.Add(peers.SurveyInterval) {
		*t = timings{v.Leader, v.Now, map[*roster.Audience]schedule.Announcement{}}
	}
	timing, isMade := t.byAudience[audience]
	if !isMade {
		timing = s.makeTiming(v, audience)
		t.byAudience[audience] = timing
	}
	return timing
}

func (s *Stamper) makeTiming(v View, audience *roster.Audience) schedule.Announcement {
	own, leader, nodes := s.peers.Self().Node, s.peers.Get(v.Leader), s.peers.HeardMembers()
	self := slices.Index(nodes, own)
	if leader == nil || self < 0 { // That has changed in this round, so no notice will be sent.
		return schedule.Announcement{}
	}
	noticed := make([]time.Duration, len(nodes))
	for _, responder := range audience.Responders {
		if s.isAbsent(s.peers.Get(responder)) {
			continue
		}
		for i, node := range nodes {
			noticed[i] = max(noticed[i], s.oneWay(v, own, responder)+s.oneWay(v, responder, node))
		}
	}
	sites := s.sites(v, leader, nodes, nil)
	conditions := schedule.Conditions{Bound: s.clocks.Doubt(), Lateness: leader.Survey().Lateness}
	return schedule.Announce(sites[self], sites, noticed, conditions)
}
