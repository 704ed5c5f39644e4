package release

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// longestProof is how long after its release a slot counts as proved, if this node hears no more of it. A grant
// that is still live has shown its holder's clock to be out by less than half of that.
const longestProof = lease.Longest

// proofs are the released slots that may not be acknowledged yet (R32). They are proved in log order, so
// the reply to a write also vouches for all writes before it.
type proofs struct {
	waiters []*waiter // in log order

	// The slots through start came from a disk or a snapshot, which does not say whether they were proved.
	start     wire.Slot
	startedAt time.Duration // zero until the first Advance
	inDoubt   bool
}

// IsProved reports whether a released slot may be acknowledged.
func (t *Tracker) IsProved(slot wire.Slot) bool {
	p := &t.proofs
	return !p.inDoubt && (len(p.waiters) == 0 || slot < p.waiters[0].slot)
}

// Proved returns a slot through which all are released and proved.
func (t *Tracker) Proved() wire.Slot {
	switch p := &t.proofs; {
	case p.inDoubt:
		return 0
	case len(p.waiters) > 0:
		return p.waiters[0].slot - 1
	}
	return t.released
}

// advance returns how soon the next slot is proved by time alone.
func (p *proofs) advance(e *Evidence, now wire.Time, bound time.Duration) time.Duration {
	if p.startedAt == 0 {
		p.startedAt = now.Mono
	}
	p.inDoubt = p.inDoubt && e.Proved < p.start && now.Mono < p.startedAt+longestProof
	for len(p.waiters) > 0 {
		w := p.waiters[0]
		if left := w.untilProved(e, now, bound); left > 0 {
			return left
		}
		pop(&p.waiters)
	}
	return never
}

func (w *waiter) untilProved(e *Evidence, now wire.Time, bound time.Duration) (left time.Duration) {
	if w.slot <= e.Proved {
		return 0
	}
	for _, audience := range w.Audiences {
		left = max(left, e.untilProved(audience, w, now, bound))
	}
	return min(left, w.releasedAt+longestProof-now.Mono)
}
