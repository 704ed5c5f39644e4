package replica

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/policy/sample"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// sampling is a node's part in planning the roster: it tells the leader which keys
// its own clients use.
type sampling struct {
	dice   sample.Dice
	sends  awake.Timer
	served time.Duration // how long it has held a lease since it last sent
	at     awake.Time    // when that was last brought up to date
}

// planning is the leader's part. It ends with the leader's turn.
type planning struct {
	planner *planner.Planner
	plans   awake.Timer
	pending int            // changes that are not yet answered
	advice  planner.Advice // the last
}

// sampleWrite offers the sampler one of a write's keys.
func (r *Replica) sampleWrite(quote machine.Quote) {
	s := &r.sampling
	if roll := s.dice.Roll(); r.cfg.Writes.Wants(roll) {
		if f := quote.Footprint(); f.Writes && len(f.Keys) > 0 {
			r.cfg.Writes.Keep(roll, f.Keys[s.dice.Roll()%uint32(len(f.Keys))])
		}
	}
}

func (r *Replica) sendTraffic() {
	s := &r.sampling
	// A node without a lease is shunned by clients, so their absence proves nothing.
	if r.permit.held {
		s.served += min(r.awake.Sub(s.at), 2*beat)
	}
	if s.at = r.awake; !s.sends.Due(r.awake, planner.Interval) {
		return
	}
	reads, writes := planner.Quota(r.chosen.view, r.self.Member())
	t := &wire.Traffic{
		Period: s.served, Writes: r.cfg.Writes.Take(writes),
		Local: r.cfg.Reads.Local.Take(reads), Forwarded: r.cfg.Reads.Forwarded.Take(reads),
	}
	if s.served = 0; r.hasLeader() {
		r.send(r.peers.GetOrAdd(r.lead.Leader.Node), t)
	}
}

func (r *Replica) onTraffic(from *peers.Peer, t *wire.Traffic) {
	if r.leader != nil && from.IsMember() {
		r.leader.planning.planner.Observe(r.awake, from.Member(), t)
	}
}

// plan proposes the changes to the roster that the traffic calls for.
func (r *Replica) plan() {
	if r.leader == nil {
		return
	}
	p := &r.leader.planning
	if p.pending > 0 || !p.plans.Due(r.awake, planner.Interval) {
		return
	}
	p.advice = p.planner.Plan(r.awake, r.leader.stamping.Cluster(r.stampView()))
	r.leader.stamping.Handicap = p.advice.Leaders.Handicap
	for _, c := range p.advice.Changes {
		r.cfg.Log.Info("changing the roster", "from", c.Start, "to", c.End, "responders", c.Responders)
		r.counters.Planned++
		p.pending++
		r.ChangeRoster(c, func([]byte, error) { p.pending-- }) // the next plan sees what came of it
	}
}
