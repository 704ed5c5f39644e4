package gate

import (
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A read of several keys must show values that were all right at one instant. If a
// key is written all the time there is no instant at which none of them has a mark
// in effect, so this file finds one in the past.
//
// Say that a write happens when the first node releases it. At the read's start
// and again at its end, the permit shows that whatever has happened is carried out
// here, or has a mark in effect. The read waits for the marks that were in effect at
// its start, and its values are then those of the instant
//
//	T = its start or, if that is later, when the last write that it shows happened
//
// provided that no write that it does not show happened before T. None happened
// before the start, or the read would have waited for it. One that has no mark in
// effect at the end has not happened yet. That leaves those that have, and each must
// be known to happen after every write that was carried out here during the wait.
// Writes happen in log order, and a node carries them out in that order if they share a
// key or a chain. So:
//
//   - one busy key among quiet ones is never a problem, with or without stamps;
//   - nor is any number of hot keys, since the leader puts their writes on one chain,
//     unless some are a very busy user's.
//
// In any other case the read starts afresh. It needs no lease in between.

// A streak sums up some writes that this node has carried out, by the numbers that
// Reveal gave them. All that came after broken share one tie: a chain, or a key.
type streak struct {
	tie          uint64 // zero ties nothing
	last, broken uint64
}

// precedes reports whether all of the writes after since come before any write with
// the given tie that is still in flight.
func (s streak) precedes(tie, since uint64) bool {
	if s.last <= since {
		return true
	}
	return tie != 0 && s.tie == tie && s.broken <= since
}

// join returns the streak of both sets of writes together.
func (s streak) join(other streak) streak {
	if s.last < other.last {
		return other.join(s)
	}
	if s.tie == other.tie {
		s.broken = max(s.broken, other.broken)
	} else {
		s.broken = max(s.broken, other.last)
	}
	return s
}

// bucket is what the gate knows of the keys that fall into it. To take them for one key
// can only make a read start afresh.
type bucket struct {
	changes atomic.Uint32 // see touch

	// The streak of the bucket's writes, by chain. streak loads these in the opposite
	// order to that in which note stores them, so a race can only make it seem shorter.
	chain        atomic.Uint32
	last, broken atomic.Uint64
}

// touch comes after each change to the marks of one of the bucket's keys, and before a write to one is carried out.
func (b *bucket) touch() { b.changes.Add(1) }

func (b *bucket) note(chain uint32, number uint64) {
	if chain != b.chain.Load() {
		b.broken.Store(b.last.Load())
		b.chain.Store(chain)
	}
	b.last.Store(number)
}

func (b *bucket) streak() (s streak) {
	s.last = b.last.Load()
	s.tie = uint64(b.chain.Load())
	s.broken = b.broken.Load()
	return s
}

// mayPass reports whether a read may ignore the marks that took effect on one of its
// keys after its ticket, by the argument above and that in turn.go.
// busy is that key's id. ids and buckets have those of each of the read's keys.
func (g *Gate) mayPass(r *Read, busy uint64, ids []uint64, buckets []*bucket) bool {
	chain := uint64(g.shard(busy).chain(busy))
	for i, other := range ids {
		if other != busy && !buckets[i].streak().precedes(chain, r.Ticket.since) {
			return false
		}
	}
	return r.Cursor.precedes(busy, chain, r.Ticket)
}

// chain returns the chain that all of a key's marks are on, or zero.
func (s *shard) chain(id uint64) uint32 {
	s.Lock()
	defer s.Unlock()
	if k := s.keys.Get(id); k != nil && k.marks[0].slot > k.offChain {
		return k.chain
	}
	return 0
}

// newest returns the newest mark in effect on any of some keys, and that key's id.
func (g *Gate) newest(now wire.Time, keys [][]byte, hashes []uint64) (slot wire.Slot, id uint64) {
	for i, hash := range hashes {
		if s := g.inEffect(now, keys[i], hash); s > slot {
			slot = s
			id = g.id(keys[i])
		}
	}
	return slot, id
}
