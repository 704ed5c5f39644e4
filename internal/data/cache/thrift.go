package cache

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

// NoParent stands for a node of another region.
const NoParent = -1

const (
	renewalInterval = sublease.Length / 4

	// A parent is woken when its repeats are this far ahead of the renewals that it would have cost.
	wakingLead = 16

	// trial is how long a parent has to pay for its renewals. After each that it fails in a row, it must rest for longer.
	trial   = 2 * time.Second
	maxRest = 16 * time.Second

	// The table of recent misses has a cell for so many bytes of memory. So the memory holds some 25 times as many
	// keys, and a repeat stands for several hits to come.
	bytesPerCell  = 4 << 10
	hitsPerRepeat = 8

	// Every miss borrows while one read in so many would hit. That is judged by at least minSample reads.
	eagerOdds = 4
	minSample = 256
)

// Why a cache is not in use, unless a node has said why.
const (
	whyUnneeded = "too few reads repeat: a sub-lease costs its node 80 requests a second, and would save fewer"
	whyUnpaid   = "it has had too few hits to pay for its sub-leases, and will try again"
)

// thrift decides where caching pays.
//
// A sub-lease costs its parent 80 requests a second, and each hit saves one. So a parent is asked for sub-leases
// only while it is awake. It wakes when reads repeat at that rate, and rests when its entries give fewer hits.
//
// A borrowed key costs a little too: its next write is announced to all of that user's caches. So while few reads
// would hit, as in a scan, only keys that have missed before are borrowed.
type thrift struct {
	hits    tally
	parents []account
	recent  recent

	_               cpu.CacheLinePad
	misses, repeats atomic.Uint64 // in keys
	isChoosy        atomic.Bool

	mu         sync.Mutex
	reviewedAt time.Duration
	sampled    struct{ hits, misses, repeats uint64 } // the counts when isChoosy was last set
}

// A Need is what a read would be borrowed for.
type Need uint8

// The needs.
const (
	ForLater Need = iota // its repeats would be hits
	ForOrder             // it could go to its key's node ahead of its turn, which is worth a hit by itself
)

// An account is what one parent costs and saves.
type account struct {
	isAwake   atomic.Bool
	mayWake   atomic.Bool
	isRefused atomic.Bool  // its latest answer was no grant
	lead      atomic.Int64 // see wakingLead

	// These count since its last trial.
	repeats atomic.Int64
	ordered atomic.Int64 // reads that were borrowed ForOrder
	growth  atomic.Int64 // fills, less drops

	// These are under the lock.
	since        time.Duration // the start of its trial or rest
	rest         time.Duration
	hitsBefore   uint64 // its trial
	hitsReported uint64
	grants       uint64 // in its trial
	failures     int    // of trials, in a row
	wasAwake     bool   // at the last review
	refusal      string // its latest answer, unless that was a grant
}

func (t *thrift) init(parents int, r recent, now time.Duration) {
	t.hits = newTally(parents)
	t.parents = make([]account, parents)
	t.recent = r
	t.reviewedAt = now
	for i := range t.parents {
		t.parents[i].mayWake.Store(true)
	}
}

// recent has the hashes of some reads that have missed. The caches of one Memory share it.
type recent []atomic.Uint32

func newRecent(memory int64) recent {
	return make(recent, 1<<bits.Len64(uint64(memory/bytesPerCell-1)))
}

// saw also notes the read.
func (r recent) saw(name []byte, salt label) bool {
	hash := xxh3.HashSeed(name, uint64(salt))
	mark := uint32(hash >> 32)
	return r[hash&uint64(len(r)-1)].Swap(mark) == mark
}

// noteMiss reports whether the reply is worth borrowing.
func (t *thrift) noteMiss(parent, keys int, isRepeat bool, need Need) bool {
	t.misses.Add(uint64(keys))
	if parent == NoParent {
		return false
	}
	a := &t.parents[parent]
	if isRepeat {
		t.repeats.Add(uint64(keys))
		a.repeats.Add(1)
	}
	if need == ForOrder {
		a.ordered.Add(1)
	} else if !isRepeat {
		return a.isAwake.Load() && !t.isChoosy.Load()
	}
	if a.lead.Add(1) >= wakingLead && a.mayWake.CompareAndSwap(true, false) {
		a.isAwake.Store(true)
	}
	return a.isAwake.Load()
}

// isFutile reports whether a parent lends nothing, and has had enough repeats to go on being asked until the next review.
func (t *thrift) isFutile(parent int) bool {
	if parent == NoParent {
		return false
	}
	a := &t.parents[parent]
	return a.isRefused.Load() && a.isAwake.Load() && a.lead.Load() >= wakingLead
}

// IsAwake reports whether a parent is to be asked for sub-leases. Only Miss wakes one.
func (t *thrift) IsAwake(parent int) bool { return t.parents[parent].isAwake.Load() }

// NoteAnswer takes the reason why a request got no sub-lease, or "" if it got one.
func (t *thrift) NoteAnswer(parent int, refusal string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.parents[parent].refusal = refusal
	t.parents[parent].isRefused.Store(refusal != "")
	if refusal == "" {
		t.parents[parent].grants++
	}
}

func (t *thrift) unreportedHits(parent int) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := &t.parents[parent]
	before := a.hitsReported
	a.hitsReported = t.hits.sum(parent)
	return a.hitsReported - before
}

// Review must be called several times a second.
func (c *Cache) Review() { c.review(c.memory.now()) }

func (t *thrift) review(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	renewals := (now - t.reviewedAt) / renewalInterval
	t.reviewedAt += renewals * renewalInterval
	for parent := range t.parents {
		a := &t.parents[parent]
		a.lead.Store(min(max(a.lead.Load()-int64(renewals), 0), wakingLead))
		switch {
		case !a.isAwake.Load():
			a.goOnResting(now)
		case !a.wasAwake:
			a.beginTrial(now, t.hits.sum(parent))
		case now-a.since >= trial:
			a.judge(now, t.hits.sum(parent))
		}
	}
	if t.misses.Load() != t.sampled.misses {
		t.sample()
	}
}

func (a *account) goOnResting(now time.Duration) {
	if a.rest > 0 && now-a.since >= a.rest {
		a.rest = 0
		a.mayWake.Store(true)
	}
	if now-a.since > 2*maxRest {
		a.failures = 0
	}
}

func (a *account) beginTrial(now time.Duration, hits uint64) {
	if a.wasAwake { // Otherwise those since it woke count too.
		a.hitsBefore = hits
	}
	a.wasAwake = true
	a.since = now
	a.grants = 0
}

// judge ends a trial. A parent that refuses is asked seldom, and stays awake for as long as reads repeat.
func (a *account) judge(now time.Duration, hits uint64) {
	// A cache that is still filling gets credit for the repeats that it has kept.
	promised := max(min(a.repeats.Swap(0), a.growth.Swap(0)), 0)
	hasPaid := hits-a.hitsBefore+uint64(promised+a.ordered.Swap(0)) > a.grants
	isAwaited := a.lead.Load() > 0 && (a.refusal != "" || a.grants == 0)
	a.beginTrial(now, hits)
	if hasPaid || isAwaited {
		a.failures = 0
		return
	}
	a.wasAwake = false
	a.isAwake.Store(false)
	a.rest = min(time.Duration(a.failures)*2*trial, maxRest)
	a.failures++
	a.mayWake.Store(a.rest == 0)
}

func (t *thrift) sample() {
	s := &t.sampled
	allHits, allMisses, allRepeats := t.allHits(), t.misses.Load(), t.repeats.Load()
	hits := allHits - s.hits
	reads := hits + allMisses - s.misses
	if reads < minSample {
		return
	}
	t.isChoosy.Store(eagerOdds*(hits+hitsPerRepeat*(allRepeats-s.repeats)) < reads)
	s.hits, s.misses, s.repeats = allHits, allMisses, allRepeats
}

func (t *thrift) allHits() (hits uint64) {
	for parent := range t.parents {
		hits += t.hits.sum(parent)
	}
	return hits
}

// Stats says what a cache has done.
type Stats struct {
	// Hits and Misses count the keys of the commands that can be cached. All the keys of a command hit, or none.
	Hits, Misses uint64

	// Parents counts the nodes that now grant it sub-leases.
	Parents int

	// WhyIdle is empty unless there are none. IsRefused says that the reason is a node's, and not the cache's own.
	WhyIdle   string
	IsRefused bool
}

// Stats may be called at any time.
func (t *thrift) Stats() Stats {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := Stats{Hits: t.allHits(), Misses: t.misses.Load()}
	why, refusal := whyUnneeded, ""
	for i := range t.parents {
		switch a := &t.parents[i]; {
		case a.rest > 0:
			why = whyUnpaid
		case !a.isAwake.Load():
		case a.refusal != "":
			refusal = a.refusal
		default:
			s.Parents++
		}
	}
	switch {
	case s.Parents > 0:
	case refusal != "":
		s.WhyIdle = refusal
		s.IsRefused = true
	default:
		s.WhyIdle = why
	}
	return s
}
