// Package gate is the local read path: it decides whether this node may answer
// a read from its own memory, now or after a wait.
//
//	gate.go   the permit, and the verdict on a read
//	marks.go  which keys have a write in flight (R7, R9)
//	hold.go   reads that wait for such a write
//	many.go   why a read of several keys is right after its wait
//	turn.go   reads that must take effect in the order sent (R20)
package gate

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Hash is the hash of a key that the gate's words and the table share. Anyone can make
// two keys with one hash, and writes to those may be carried out in either order.
func Hash(key []byte) uint64 { return xxh3.Hash(key) }

// id stands for a key among the marks. Its seed is secret, so nobody can make a key whose reads are
// held by the writes to another, and so learn when that is written.
func (g *Gate) id(key []byte) uint64 {
	key = roster.Unit(key) // R23
	return maphash.Bytes(g.seed, key)
}

const cacheLine = 64

// Verdict is the gate's answer to a read.
type Verdict uint8

// The verdicts.
const (
	Answered Verdict = iota // this node's value is the right one
	Held                    // a write to a key is in flight; see Hold
	Refused                 // this node cannot prove that it is current
)

// Gate stands between the protocol's loop, which alone changes it, and any
// number of reading goroutines, which never enter that loop.
//
// The data behind the gate holds released values only, so a value read there is
// never too new. The gate's job is to see that it is not too old. That takes two
// things. The permit says until when, and for which keys, no write can be
// released without this node's receipt. The marks say which keys have a write
// that is received but not yet carried out.
//
// A read of a key without marks costs two atomic loads and writes nothing that
// is shared.
type Gate struct {
	clock  func() wire.Time
	seed   maphash.Seed
	permit atomic.Pointer[permit]

	trueTime atomic.Pointer[wire.Ceiling] // never nil

	// words counts the marks on keys, by the low bits of their Hash. It spares most reads
	// a look at the marks themselves, and decides nothing else.
	words  []atomic.Uint32
	shards [shardCount]shard

	// A write to one key of a bucket can make a read of another start afresh. So keys are
	// put in buckets by a secret, or a user could watch for the writes to another's key.
	buckets []bucket
	secret  uint64

	holds    atomic.Uint64 // numbers the held reads
	_        [cacheLine]byte
	revealed atomic.Uint64 // see Revealed; every untagged read loads it
	_        [cacheLine]byte

	// The rest belongs to the protocol's loop.
	freed    []*hold       // their waits are over, and they are yet to be resumed
	resumed  int           // since the last call of Resume
	resuming time.Duration // how long those took
}

type permit struct {
	until time.Duration
	keys  roster.Keys
	epoch uint64 // counts calls of Close
}

// New returns a closed gate. buckets is a power of two, well above the number of
// keys that have writes in flight. secret must be random, unless the run has to be repeatable.
func New(clock func() wire.Time, buckets int, secret uint64) *Gate {
	g := &Gate{clock: clock, words: make([]atomic.Uint32, buckets), buckets: make([]bucket, buckets)}
	g.seed = maphash.MakeSeed()
	g.secret = secret
	g.permit.Store(&permit{})
	g.trueTime.Store(&wire.Ceiling{})
	return g
}

// Open lets the given keys be read until the given time on the monotonic clock.
func (g *Gate) Open(until time.Duration, keys roster.Keys) {
	g.revealed.Add(1) // the data may have changed while the gate was closed
	g.permit.Store(&permit{until: until, keys: keys, epoch: g.permit.Load().epoch})
}

// Close refuses all reads until the next Open, and voids the multi-key reads in
// progress. It comes before any change to the data that has no marks.
func (g *Gate) Close() {
	g.permit.Store(&permit{epoch: g.permit.Load().epoch + 1})
}

// Revealed returns a number that grows just before any write becomes visible at this
// node. While it stands still, no read can show anything that an earlier one could not.
func (g *Gate) Revealed() uint64 { return g.revealed.Load() }

// Leased reports whether the node holds a lease.
func (g *Gate) Leased(now wire.Time) bool { return now.Mono < g.permit.Load().until }

// Allows reports whether the node holds a lease and responds for some keys.
func (g *Gate) Allows(now wire.Time, keys [][]byte) bool { return g.permit.Load().allowsAll(now, keys) }

// allows checks the lease against the clock itself. A flag that a timer cleared
// would still be set when a paused node woke.
func (p *permit) allows(now wire.Time, key []byte) bool {
	return now.Mono < p.until && p.keys.Contains(key)
}

func (p *permit) allowsAll(now wire.Time, keys [][]byte) bool {
	if len(keys) == 0 { // A script without keys still reads the cache of scripts, and the time.
		return now.Mono < p.until && len(p.keys) > 0
	}
	for _, key := range keys {
		if !p.allows(now, key) {
			return false
		}
	}
	return true
}

// Admit decides a read of one key. If the verdict is Answered, the caller reads
// the value next. now must have been read after the request arrived.
//
// The steps need not be atomic. Any write revealed before now is marked or
// carried out here, a mark goes only after its write is carried out, and a
// later value is as good an answer as an earlier one.
func (g *Gate) Admit(now wire.Time, key []byte, hash uint64) Verdict {
	if !g.permit.Load().allows(now, key) {
		return Refused
	}
	if g.blocked(now, key, hash) {
		return Held
	}
	return Answered
}

// Try decides a read of any number of keys, and calls look to read their values.
// It may call look several times. What the last call saw counts only if the
// verdict is Answered.
func (g *Gate) Try(now wire.Time, keys [][]byte, hashes []uint64, look func()) Verdict {
	if len(keys) != 1 {
		return g.tryMany(keys, hashes, look)
	}
	verdict := g.Admit(now, keys[0], hashes[0])
	if verdict == Answered {
		look()
	}
	return verdict
}

// tryMany validates a read at one instant. Writes to different keys may be carried
// out in any order, so values that were each right at some time may never
// have been right together. The instant is that of loading the permit, and the
// buckets show that nothing changed from before it until after the look.
func (g *Gate) tryMany(keys [][]byte, hashes []uint64, look func()) Verdict {
	const tries = 8
	for range tries {
		before := g.sum(keys)
		p, now := g.permit.Load(), g.clock()
		if !p.allowsAll(now, keys) {
			return Refused
		}
		for i, hash := range hashes {
			if g.blocked(now, keys[i], hash) {
				return Held
			}
		}
		look()
		if g.stoodStill(keys, before, p) {
			return Answered
		}
	}
	return Refused
}

// stoodStill reports whether no write has touched some keys since their sum was taken and
// the permit was loaded.
func (g *Gate) stoodStill(keys [][]byte, before uint32, p *permit) bool {
	return g.sum(keys) == before && g.permit.Load().epoch == p.epoch
}

// Prefetch overlaps the cache misses of the reads that are about to follow.
func (g *Gate) Prefetch(hashes []uint64) {
	for _, hash := range hashes {
		g.word(hash).Load()
	}
}

// sum changes whenever the marks of one of the keys do, because the counts only grow.
func (g *Gate) sum(keys [][]byte) (sum uint32) {
	for _, key := range keys {
		sum += g.bucket(key).changes.Load()
	}
	return sum
}

func (g *Gate) word(hash uint64) *atomic.Uint32 { return &g.words[hash&uint64(len(g.words)-1)] }

// wordOf gives all the keys of a group one word (R23).
func (g *Gate) wordOf(key []byte, hash uint64) *atomic.Uint32 {
	if group := roster.GroupOf(key); group != nil {
		hash = Hash(group)
	}
	return g.word(hash)
}

func (g *Gate) bucket(key []byte) *bucket {
	key = roster.Unit(key) // R23
	return &g.buckets[xxh3.HashSeed(key, g.secret)&uint64(len(g.buckets)-1)]
}

// blocked reports whether a key has a mark that is in effect.
func (g *Gate) blocked(now wire.Time, key []byte, hash uint64) bool {
	return g.inEffect(now, key, hash) != 0
}

// inEffect returns the slot of a key's newest mark in effect, or zero.
func (g *Gate) inEffect(now wire.Time, key []byte, hash uint64) wire.Slot {
	if g.wordOf(key, hash).Load() == 0 {
		return 0
	}
	id := g.id(key)
	s := g.shard(id)
	s.Lock()
	defer s.Unlock()
	return s.keys.Get(id).newest(now, g.trueTime.Load())
}
