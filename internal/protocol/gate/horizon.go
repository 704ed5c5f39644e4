package gate

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Under timed grants, a write may be released without this node's receipt once the voters' horizons have passed (R32).
// So a read that arrives beyond them is in doubt: the write that it must show may have no mark yet. It waits
// until the horizons have passed its arrival, and then takes its ticket as of its arrival. By the
// present time, horizons that kept a little behind would never do.
//
// If the log is late at this node alone, such a read is refused instead, and a neighbour answers it (R36).

// A Lease says for how long a node may answer. Its times are on the monotonic clock.
type Lease struct {
	Until time.Duration // by grants of either kind

	// Every write that can be released before either of these is marked, or needs this node's receipt.
	Plain, Horizon time.Duration

	// At is the reading by which Horizon was worked out. If the wall clock steps forward after that, it counts too.
	At wire.Time

	// Yields says that a neighbour has more of the log. Only speed rests on it.
	Yields bool
}

// Sure returns until when the lease lets reads start without doubt.
func (l *Lease) Sure() time.Duration { return max(l.Plain, l.Horizon) }

func (l *Lease) isSure(arrival wire.Time) bool {
	if arrival.Mono < l.Plain {
		return true
	}
	hasStepped := arrival.Mono > l.At.Mono && arrival.Wall-l.At.Wall >= l.Horizon-l.At.Mono
	return arrival.Mono < l.Horizon && !hasStepped
}

func (l *Lease) yields(arrival wire.Time) bool { return l.Yields && !l.isSure(arrival) }

// IsSure reports whether every write that can have been released by now is marked here.
func (g *Gate) IsSure(now wire.Time) bool { return g.permit.Load().isSure(now) }

// inDoubt stands in for the slot of a read that waits for the horizons. No log gets that far.
const inDoubt = unclosed - 1

// mustWait reports whether a read that is in doubt can be neither started nor refused yet.
func (p *permit) mustWait(arrival wire.Time, now time.Duration) bool {
	return !p.isSure(arrival) && now < p.Until && !p.Yields
}

// retake returns the ticket of a read that was in doubt. That names the marks and closings that have come since (R33).
func (g *Gate) retake(t Ticket, keys [][]byte) Ticket {
	if t = g.Ticket(t.arrival, keys); t.slot == inDoubt && !g.Leased(g.clock()) {
		return Ticket{}
	}
	return t
}

// Doubts counts the reads that have waited for horizons.
type Doubts struct {
	Reads  uint64
	Waited time.Duration // all together
}

// Add adds more.
func (d *Doubts) Add(more Doubts) {
	d.Reads += more.Reads
	d.Waited += more.Waited
}

// EndDoubts leaves to the applier the reads that the horizons have reached, or that must go elsewhere. It is for the loop.
// They are taken in the order in which they came, so that a round costs nothing for those that stay.
func (g *Gate) EndDoubts(now time.Duration) (ended Doubts) {
	s, p := &g.holds, g.permit.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	i, found := s.find(inDoubt)
	if !found {
		return Doubts{}
	}
	waiting := s.waits[i].holds
	for _, h := range waiting {
		if p.mustWait(h.ticket.arrival, now) {
			break
		}
		ended.Reads++
		ended.Waited += max(now-h.ticket.arrival.Mono, 0)
	}
	s.waits[i].holds = waiting[ended.Reads:]
	for j, h := range waiting[:ended.Reads] {
		s.add(0, h)
		waiting[j] = nil
	}
	return ended
}
