// Package sampling is a node's part in planning the roster: it finds out for the leader which keys its own clients use.
//
// No right answer rests on any of this.
package sampling

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/policy/sample"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A Sampler gathers the samples of one node. The host fills Reads.
type Sampler struct {
	Reads  *sample.Reads
	Writes *sample.Sampler
	Dice   sample.Dice

	sends  awake.Timer
	served time.Duration // how long it has held a lease since it last sent
	at     awake.Time    // when that was last brought up to date
}

// NoteWrite may keep one of a write's keys.
func (s *Sampler) NoteWrite(quote machine.Quote) {
	if roll := s.Dice.Roll(); s.Writes.Wants(roll) {
		if f := quote.Footprint(); f.Writes && len(f.Keys) > 0 {
			s.Writes.Keep(roll, f.Keys[s.Dice.Roll()%uint32(len(f.Keys))])
		}
	}
}

// Take runs once a beat. It returns the samples for the leader when they are due, and otherwise nil.
func (s *Sampler) Take(now awake.Time, view *roster.View, self wire.Member, isLeased bool) *wire.Traffic {
	// A node without a lease is shunned by clients, so their absence proves nothing.
	if isLeased {
		s.served += min(now.Sub(s.at), 2*peers.Beat)
	}
	if s.at = now; !s.sends.Due(now, planner.Interval) {
		return nil
	}
	reads, writes := planner.Quota(view, self)
	t := &wire.Traffic{
		Period: s.served, Writes: s.Writes.Take(writes),
		Local: s.Reads.Local.Take(reads), Forwarded: s.Reads.Forwarded.Take(reads),
	}
	s.served = 0
	return t
}
