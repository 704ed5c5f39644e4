// Package batching says how long an origin lets a batch gather (R26).
//
// Every node pays for every slot, and the leader for every packet that brings one. If each origin sealed a batch
// in each of its rounds, both would grow with the number of origins. So the origins share a budget of slots a second.
//
// Each sees in the log how fast all of them write. From that each works out the same gap: the shortest at which
// all together keep to the budget. The gap goes by commands, whose rate it does not change, so it cannot oscillate.
// It is zero in a quiet cluster, in one with few origins, and in one without distance.
//
// No right answer rests on any of this.
package batching

import (
	"cmp"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// DefaultSlotRate is the budget. It is what five origins make if each seals a batch in every round.
	DefaultSlotRate = 5000

	// A busy loop's rounds are about this far apart, so a shorter gap would gain nothing.
	round = time.Millisecond

	// The gap is at most one part in so many of the least time that a write takes.
	gapsPerWrite = 16

	// Rates are measured over about this long. That outlasts a takeover, whose backlog should have few slots too.
	memory = time.Second

	// An origin is forgotten once it has fallen below so many commands a second.
	leastRate = 0.5

	// The gap is found by halving its range so often.
	halvings = 8
)

// A Pace is one origin's view of that budget.
type Pace struct {
	slotRate float64
	origins  []origin
	places   map[wire.Incarnation]int // in origins

	gap        time.Duration
	reviewedAt awake.Time
}

type origin struct {
	wire.Incarnation
	commands float64 // over the last memory
}

// New takes the budget, in slots a second. Zero stands for the default.
func New(slotRate int) *Pace {
	return &Pace{slotRate: float64(cmp.Or(slotRate, DefaultSlotRate)), places: map[wire.Incarnation]int{}}
}

// Note counts a slot of the log.
func (p *Pace) Note(from wire.Incarnation, commands int) {
	i, isKnown := p.places[from]
	if !isKnown {
		i = len(p.origins)
		p.places[from] = i
		p.origins = append(p.origins, origin{Incarnation: from})
	}
	p.origins[i].commands += float64(commands)
}

// Gap returns the least time from one of this origin's batches to the next, unless that is full.
func (p *Pace) Gap() time.Duration { return p.gap }

// Review runs once a beat. It is told the least time that distance lets one of this origin's writes take.
func (p *Pace) Review(now awake.Time, writeTime time.Duration) {
	p.fade(now.Sub(p.reviewedAt))
	p.reviewedAt = now
	p.gap = 0
	tooShort, longest := round, writeTime/gapsPerWrite
	if longest <= round || p.slotsAt(round) <= p.slotRate {
		return
	}
	p.gap = longest
	for range halvings {
		if middle := (tooShort + p.gap) / 2; p.slotsAt(middle) <= p.slotRate {
			p.gap = middle
		} else {
			tooShort = middle
		}
	}
}

func (p *Pace) fade(elapsed time.Duration) {
	kept := p.origins[:0]
	clear(p.places)
	for _, o := range p.origins {
		if o.commands *= float64(memory) / float64(memory+elapsed); o.rate() >= leastRate {
			p.places[o.Incarnation] = len(kept)
			kept = append(kept, o)
		}
	}
	p.origins = kept
}

func (o *origin) rate() float64 { return o.commands / memory.Seconds() }

// slotsAt returns the slots a second if, after each batch, every origin waits for a gap and then for a command.
// One that has come meanwhile ends that wait at once, so there may be up to twice as many while the gap is short.
func (p *Pace) slotsAt(gap time.Duration) (slots float64) {
	for i := range p.origins {
		slots += 1 / (gap.Seconds() + 1/p.origins[i].rate())
	}
	return slots
}
