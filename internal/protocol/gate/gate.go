// Package gate is the local read path: it decides whether this node may answer
// a read from its own memory, now or after a wait.
//
//	gate.go   the permit, which says until when and for which keys the node may answer
//	marks.go  which keys have a write in flight, and from when it holds reads (R7, R9, R17)
//	early.go  the same for writes that are announced, and have no slot yet (R30)
//	closing.go  the same for slots that end all keys which are due (R33)
//	horizon.go  reads that arrive beyond the voters' horizons (R32)
//	read.go   the rule for every read, and why it is right (R20)
//	hold.go   reads that wait for a write
//	index.go  how a key's marks are found without a lock
package gate

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Hash is the hash by which the data behind the gate finds a key. Anyone can make two keys
// with one Hash, so the gate itself does not use it.
func Hash(key []byte) uint64 { return xxh3.Hash(key) }

const cacheLine = 64

// Gate stands between the protocol and any number of reading goroutines.
//
// The data behind the gate holds released values only, so a value read there is
// never too new. The gate's job is to see that it is not too old. That takes two
// things. The permit says until when, and for which keys, no write can be
// released without this node's receipt. The marks say which keys have a write
// that is received but not yet applied.
//
// Three parties use it, and each method says whose it is:
//
//   - The protocol's loop changes the permit and adds marks.
//   - The applier runs released slots in log order, and answers the reads that waited for them.
//     It may be the loop, or another goroutine.
//   - Readers take no lock, unless they have to wait. A read of keys without marks writes nothing that is shared.
type Gate struct {
	clock    func() wire.Time
	seed     maphash.Seed
	permit   atomic.Pointer[permit]
	trueTime atomic.Pointer[wire.Ceiling] // never nil
	index    index

	// These change with each slot, and every read loads them.
	_       [cacheLine]byte
	marked  atomicSlot // the highest that has a mark
	started atomicSlot // the data has nothing of any later slot
	applied atomicSlot // the data has all of this slot and those before it
	_       [cacheLine]byte

	early    earlyMarks
	closings closings
	_        [cacheLine]byte

	holds holds
}

type atomicSlot struct{ slot atomic.Uint64 }

func (a *atomicSlot) load() wire.Slot      { return wire.Slot(a.slot.Load()) }
func (a *atomicSlot) store(slot wire.Slot) { a.slot.Store(uint64(slot)) }

type permit struct {
	Lease
	keys  roster.Keys
	epoch uint64 // counts calls of Close
}

// New returns a closed gate. buckets is a power of two, and should be above the number of
// keys that have writes in flight.
func New(clock func() wire.Time, buckets int) *Gate {
	g := &Gate{clock: clock, seed: maphash.MakeSeed()}
	g.index.init(buckets)
	g.permit.Store(&permit{})
	g.trueTime.Store(&wire.Ceiling{})
	g.closings.list.Store(&closingList{})
	return g
}

// Open lets the given keys be read until the given time on the monotonic clock. It is for the loop.
func (g *Gate) Open(until time.Duration, keys roster.Keys) {
	g.OpenUnder(Lease{Until: until, Plain: until}, keys)
}

// OpenUnder is Open for a lease that may rest on timed grants (R32).
func (g *Gate) OpenUnder(lease Lease, keys roster.Keys) {
	g.permit.Store(&permit{Lease: lease, keys: keys, epoch: g.permit.Load().epoch})
}

// Close refuses all reads, and voids the looks in progress. The loop calls it before any change to
// the data that has no marks, and opens the gate for no keys until that change is complete.
func (g *Gate) Close() {
	g.permit.Store(&permit{epoch: g.permit.Load().epoch + 1})
}

// Leased reports whether the node holds a lease.
func (g *Gate) Leased(now wire.Time) bool { return now.Mono < g.permit.Load().Until }

// Allows reports whether the node holds a lease, responds for some keys, and does not leave their reads to a neighbour.
func (g *Gate) Allows(now wire.Time, keys [][]byte) bool { return g.permit.Load().allowsAll(now, keys) }

// allows checks the lease against the clock itself. A flag that a timer cleared
// would still be set when a paused node woke.
func (p *permit) allows(now wire.Time, key []byte) bool {
	return now.Mono < p.Until && p.keys.Contains(key)
}

func (p *permit) allowsAll(now wire.Time, keys [][]byte) bool {
	if p.yields(now) {
		return false
	}
	if len(keys) == 0 { // A script without keys still reads the cache of scripts, and the time.
		return now.Mono < p.Until && len(p.keys) > 0
	}
	for _, key := range keys {
		if !p.allows(now, key) {
			return false
		}
	}
	return true
}
