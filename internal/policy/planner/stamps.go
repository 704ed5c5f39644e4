package planner

import (
	"math"
	"time"

	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/protocol/roster"
)

const (
	// meetingShare is the share of reads that is taken to meet a write, when counting the
	// reads that queue behind those.
	meetingShare = 0.01

	// A range is contended if this share of some region's reads wait for its writes.
	contendedShare = 0.01
)

// Stamping is the planner's advice on the stop times of a range's writes (R9). The zero
// value is the default, which stamps them as if every region wrote.
type Stamping struct {
	Unread    bool     // the range is read too little to pay for stop times
	Contended bool     // see schedule.Conditions
	Writers   []string // the regions that write it, if enough of that has been seen
}

// stamps is what the planner remembers of its last advice, so that it does not flap.
type stamps map[roster.Span]Stamping

// schedule predicts the stop times of a load's writes.
func (m *model) schedule(l load, responders set, contended bool) schedule.Plan {
	var room [8]schedule.Site
	sites := m.sites(room[:0], l.writers(rareWriter), responders)
	conditions := m.conditions
	if responders == m.everyone() {
		conditions.Horizon = m.horizon
	}
	conditions.Contended = contended
	if !l.met {
		conditions.Bound = 0
	}
	return schedule.Make(sites, conditions)
}

// sites appends a site for each region. With no writers given, all of them write.
func (m *model) sites(sites []schedule.Site, writers, responders set) []schedule.Site {
	for i := range m.chosen {
		s := m.site(i, responders)
		s.Writes = writers == 0 || writers.has(i)
		sites = append(sites, s)
	}
	return sites
}

func (m *model) site(region int, responders set) schedule.Site {
	way := m.toLeader[region]
	return schedule.Site{
		ToLeader: way, Received: m.fromLeader[region], Heard: m.latency(region, responders) - way,
		Ahead: m.ahead[region], Reads: responders.has(region),
		Spared: m.spared[region] - way, HeardPlain: m.chosen[region] - way,
	}
}

// stampsPay returns what stop times save a load's reads, divided by what they cost its writes.
//
// The samples are too few to show which reads meet a write. So each read counts as if it
// did, which errs on the side of stop times: a range pays nothing only if it is hardly read.
func (m *model) stampsPay(l load, responders set, p schedule.Plan, readWeight float64) float64 {
	if p.Delay == 0 {
		return 0
	}
	var saved, cost float64
	for i := range l.reads {
		s := m.site(i, responders)
		if s.Reads {
			delayed := 1 + meetingShare*m.queued(i, p.Hold)
			saved += l.reads[i] * delayed * float64(p.Hold-p.Wait) / 2 * readWeight
		}
		cost += l.writes[i] * float64(p.Latency(s)-m.latency(i, responders))
	}
	if cost == 0 {
		return math.Inf(1)
	}
	return saved / cost
}

// adviseStamps decides each range's Stamping.
func (pl *plan) adviseStamps() {
	settled := pl.now.Sub(pl.window.first) >= pl.policy.Shortest
	next := stamps{}
	for i := range pl.ranges {
		k := &pl.ranges[i]
		if k.responders == 0 {
			continue
		}
		k.schedule = pl.model.schedule(k.load, k.responders, false)
		for r, waiting := range pl.waiting(k) {
			k.stamping.Contended = k.stamping.Contended || waiting > contendedShare*pl.all.reads[r].weight()
		}
		k.schedule = pl.model.schedule(k.load, k.responders, k.stamping.Contended)
		if settled && len(k.writes) >= int(writesToObject*pl.policy.Evidence) {
			k.stamping.Writers = pl.names(k.load.writers(rareWriter))
			k.stamping.Unread = pl.isUnread(k)
		}
	}
	for i := range pl.ranges {
		next[pl.ranges[i].Span] = pl.ranges[i].stamping
	}
	pl.stamps = next
}

// isUnread goes by the last second or two as well, so that stop times return as soon as reads do.
func (pl *plan) isUnread(k *keyRange) bool {
	enough := 0.5
	if pl.stamps[k.Span].Unread {
		enough = 1
	}
	l := k.load
	l.reads = make([]float64, len(k.reads))
	for r, reads := range k.reads {
		_, recent := reads.since(pl.now.Add(-lately))
		l.reads[r] = max(k.load.reads[r], recent*pl.seconds()/lately.Seconds())
	}
	return k.schedule.Delay > 0 && pl.model.stampsPay(l, k.responders, k.schedule, pl.policy.ReadWeight) < enough
}

// waiting returns how many of each region's reads in the window waited for a range's writes.
// It sees only the keys that were sampled more than once, which are those that matter.
func (pl *plan) waiting(k *keyRange) []float64 {
	waiting := make([]float64, len(k.reads))
	for rest := k.writes; len(rest) > 0; {
		key := rest[0].key
		count := 1
		for count < len(rest) && rest[count].key == key {
			count++
		}
		busy := min(rest[1:count].weight()/pl.seconds()*k.schedule.Wait.Seconds(), 1)
		rest = rest[count:]
		if busy < contendedShare {
			continue
		}
		for r := range k.responders.all {
			waiting[r] += busy * k.reads[r].within(roster.Span{Start: key, End: key + "\x00"}).weight()
		}
	}
	return waiting
}

// seconds is how much of the window there has been.
func (pl *plan) seconds() float64 {
	return min(max(pl.now.Sub(pl.window.first), Interval), pl.policy.Window).Seconds()
}

// stampedLatency returns how long a region's writes to a range take, and how much longer than
// the clock bound reads wait so that they take no longer.
func (m *model) stampedLatency(k *keyRange, writer int) (latency, excess time.Duration) {
	if k.stamping.Unread {
		return m.latency(writer, k.responders), 0
	}
	p := m.schedule(k.load, k.responders, k.stamping.Contended)
	return p.Latency(m.site(writer, k.responders)), p.Excess()
}
