package gate

import "github.com/perchdb/perch/internal/protocol/wire"

// The untagged reads of one connection take effect in the order sent. If each began
// only when the one before it was answered, that would follow from Try, but on busy keys
// their waits would add up. So they wait together, as one read of several keys does in
// many.go (R20).
//
// A read that has to queue takes a Ticket, which names the marks then in effect on its
// keys. When its turn comes it waits for those alone. Its instant is the latest of
//
//   - the time of its ticket,
//   - the instant of the read before it, and
//   - when the last write that it shows happened.
//
// It is right unless a write that it does not show happened before that instant. None
// happened before the ticket, or the read would have waited for it. One that has no mark in
// effect at the read's turn has not happened yet. That leaves marks that took effect in
// between. The read passes such a mark only if its write must come after all that the
// connection has shown since the ticket, because they share a key or a chain. The Cursor
// keeps track of that. Otherwise the read takes a new ticket.

// A Ticket says what a read must wait for. The zero Ticket is not valid.
type Ticket struct {
	valid bool

	slot wire.Slot // of the newest mark to wait for, or zero
	key  uint64    // the id of the key that has that mark

	// Revealed and the permit's epoch, from before the marks were looked at.
	since, epoch uint64
}

// Valid is false if the ticket was refused, or has been found to be of no use.
func (t Ticket) Valid() bool { return t.valid }

// Ticket starts the wait of a read. Every command before it on its connection must have
// ended, or be a read that this gate answers in turn.
func (g *Gate) Ticket(keys [][]byte, hashes []uint64) Ticket {
	since := g.revealed.Load()
	p := g.permit.Load()
	now := g.clock()
	if !p.allowsAll(now, keys) {
		return Ticket{}
	}
	slot, key := g.newest(now, keys, hashes)
	return Ticket{valid: true, slot: slot, key: key, since: since, epoch: p.epoch}
}

// A Cursor sums up the writes that a connection's reads may have shown. It must have seen
// every read that was answered since the tickets that it is used with were taken.
type Cursor struct{ byKey, byChain streak }

func (c Cursor) shownSince(t Ticket) bool { return c.byKey.last > t.since }

// precedes reports whether all that was shown since a ticket comes before the writes that
// are in flight to a key, which are on the given chain.
func (c Cursor) precedes(key, chain uint64, t Ticket) bool {
	return c.byKey.precedes(key, t.since) || c.byChain.precedes(chain, t.since)
}

// A Read is one that may have to wait, or to take its turn behind others.
type Read struct {
	Keys   [][]byte
	Hashes []uint64
	Look   func() // as for Try

	Ticket Ticket
	Cursor Cursor // as of the read before, and of this one once it is answered
}

// TryInTurn is Try for a read whose turn has come. If the verdict is Held and the read's
// ticket is no longer valid, it needs a new one.
func (g *Gate) TryInTurn(r *Read) Verdict {
	verdict := g.Try(g.clock(), r.Keys, r.Hashes, r.Look)
	if verdict == Held && r.Ticket.valid {
		verdict = g.tryWithTicket(r)
	}
	if verdict == Answered {
		g.noteShown(r)
	}
	return verdict
}

// maxCompared bounds the work of a read of many busy keys, each of which is compared with all
// the others. Beyond it the read starts afresh, and in the end goes through the log.
const maxCompared = 1 << 20

// tryWithTicket answers a read although some of its keys have marks in effect.
func (g *Gate) tryWithTicket(r *Read) Verdict {
	before := g.sum(r.Keys)
	p := g.permit.Load()
	now := g.clock()
	switch {
	case !p.allowsAll(now, r.Keys):
		return Refused
	case p.epoch != r.Ticket.epoch: // the data has changed without marks
		return r.startAfresh()
	case g.mustWait(r):
		return Held
	}
	ids := make([]uint64, 0, 16)
	buckets := make([]*bucket, 0, 16)
	for _, key := range r.Keys {
		ids = append(ids, g.id(key))
		buckets = append(buckets, g.bucket(key))
	}
	compared := 0
	for i, hash := range r.Hashes {
		if !g.blocked(now, r.Keys[i], hash) {
			continue
		}
		if compared += len(r.Hashes); compared > maxCompared || !g.mayPass(r, ids[i], ids, buckets) {
			return r.startAfresh()
		}
	}
	r.Look()
	if len(r.Keys) > 1 && !g.stoodStill(r.Keys, before, p) {
		return r.startAfresh()
	}
	return Answered
}

func (r *Read) startAfresh() Verdict {
	r.Ticket = Ticket{}
	return Held
}

// mustWait reports whether a mark that the read's ticket names is still there. It adds to
// the ticket any write that is being carried out, of which the read might see half.
func (g *Gate) mustWait(r *Read) bool {
	for _, key := range r.Keys {
		id := g.id(key)
		m := g.shard(id).oldestMark(id)
		if m == nil {
			continue
		}
		if m.running.Load() {
			r.Ticket.slot = max(r.Ticket.slot, m.slot)
		}
		if m.slot <= r.Ticket.slot {
			return true
		}
	}
	return false
}

func (s *shard) oldestMark(id uint64) *Mark {
	s.Lock()
	defer s.Unlock()
	if k := s.keys.Get(id); k != nil {
		return k.marks[0]
	}
	return nil
}

// noteShown comes after a read's look, so that it covers every write that the look saw.
func (g *Gate) noteShown(r *Read) {
	for _, key := range r.Keys {
		written := g.bucket(key).streak()
		r.Cursor.byChain = r.Cursor.byChain.join(written)
		r.Cursor.byKey = r.Cursor.byKey.join(streak{tie: g.id(key), last: written.last})
	}
}
