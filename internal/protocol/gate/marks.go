package gate

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/flat"
)

const shardCount = 64

// shard holds the marks themselves, for the few reads that the words cannot
// decide.
type shard struct {
	sync.Mutex
	keys   flat.Map[*key] // by id; only those with marks
	holds  int
	oldest time.Duration // no hold began earlier; this spares Expire a look at every key
	_      [8]byte       // a cache line each
}

func (g *Gate) shard(id uint64) *shard { return &g.shards[(id>>32)%shardCount] }

// key is the writes in flight to one key, and the reads that wait for them.
type key struct {
	room [1]*Mark // most keys have one mark, which then needs no allocation

	// The marks are in two parts, which meet where one last came or went. A new ballot works
	// its way through a tail that may have a hundred thousand, and must not shift them each time.
	marks []*Mark // by slot; never empty
	later []*Mark // the rest, newest first

	holds []*hold // by slot
	met   bool    // a read came by since the last mark went

	// A hot key has hundreds of marks and many more reads, so newest keeps its
	// answer, until the marks change or either clock reaches staleAt.
	effective wire.Slot
	staleAt   wire.Time

	// All marks after the slot offChain are on chain.
	chain    uint32
	offChain wire.Slot
}

// Stamp is what R9 adds to a mark. The zero Stamp adds nothing.
type Stamp struct {
	// Reads ignore the mark until either clock reaches From, or until the write is
	// about to be carried out.
	From wire.Time

	// TrueStop, unless zero, ends that sooner: as soon as true time may have reached it (R17).
	TrueStop time.Duration

	// Chain, unless zero, names writes that every node carries out in log order.
	Chain uint32
}

// Mark stands on the keys of a write from before this node reports receiving it
// until it is carried out, overwritten or found to have no effect (R7).
type Mark struct {
	Stamp
	slot    wire.Slot
	keys    []markedKey // each once, however often the write names it
	room    [1]markedKey
	exposed atomic.Bool
	running atomic.Bool // see Reveal
}

type markedKey struct {
	id     uint64
	word   *atomic.Uint32
	bucket *bucket
}

// from returns when the mark takes effect, by what is known of true time now. Later knowledge
// may put that off. Each answer is safe for good, so it does not matter which one a read goes by.
func (m *Mark) from(known *wire.Ceiling) wire.Time {
	if m.TrueStop == 0 {
		return m.From
	}
	return wire.Time{Mono: min(m.From.Mono, known.MayReach(m.TrueStop)), Wall: m.From.Wall}
}

// KnowTrueTime replaces what the gate knows of true time. With the zero Ceiling,
// a mark that has a TrueStop is in effect at once.
func (g *Gate) KnowTrueTime(known wire.Ceiling) {
	if known != *g.trueTime.Load() {
		g.trueTime.Store(new(known))
	}
}

func reached(now, t wire.Time) bool { return now.Mono >= t.Mono || now.Wall >= t.Wall }

// newest returns the slot of the newest mark in effect, or zero. It may answer for
// a later time than now, which holds a read for longer and is never wrong.
func (k *key) newest(now wire.Time, known *wire.Ceiling) wire.Slot {
	if k == nil {
		return 0
	}
	if k.met = true; !reached(now, k.staleAt) {
		return k.effective
	}
	k.effective, k.staleAt = 0, wire.Time{Mono: math.MaxInt64, Wall: math.MaxInt64}
	for i := range len(k.later) + len(k.marks) {
		m := k.fromNewest(i)
		from := m.from(known)
		if reached(now, from) || m.exposed.Load() {
			k.effective = m.slot
			break
		}
		k.staleAt = wire.Time{Mono: min(k.staleAt.Mono, from.Mono), Wall: min(k.staleAt.Wall, from.Wall)}
	}
	return k.effective
}

func (k *key) fromNewest(i int) *Mark {
	if i < len(k.later) {
		return k.later[i]
	}
	return k.marks[len(k.marks)+len(k.later)-1-i]
}

// seek leaves in k.marks just those through a slot.
func (k *key) seek(slot wire.Slot) {
	for len(k.marks) > 0 && k.marks[len(k.marks)-1].slot > slot {
		moveLast(&k.marks, &k.later)
	}
	for len(k.later) > 0 && k.later[len(k.later)-1].slot <= slot {
		moveLast(&k.later, &k.marks)
	}
}

func moveLast(from, to *[]*Mark) {
	last := len(*from) - 1
	*to = append(*to, (*from)[last])
	*from = slices.Delete(*from, last, last+1)
}

func (k *key) drop(m *Mark) {
	if k.marks[0] == m { // the usual case
		k.marks[0], k.marks = nil, k.marks[1:]
	} else {
		k.seek(m.slot)
		i := len(k.marks) - 1
		for k.marks[i] != m {
			i--
		}
		k.marks = slices.Delete(k.marks, i, i+1)
	}
	if len(k.marks) == 0 && len(k.later) > 0 {
		moveLast(&k.later, &k.marks)
	}
}

// Mark marks keys for the write in a slot.
func (g *Gate) Mark(slot wire.Slot, keys [][]byte, hashes []uint64, stamp Stamp) *Mark {
	m := &Mark{Stamp: stamp, slot: slot}
	m.keys = slices.Grow(m.room[:0], len(keys))
	for i, hash := range hashes {
		id := g.id(keys[i])
		if g.shard(id).add(id, m) {
			k := markedKey{id, g.wordOf(keys[i], hash), g.bucket(keys[i])}
			m.keys = append(m.keys, k)
			k.word.Add(1)
			k.bucket.touch()
		}
	}
	return m
}

// add puts a mark on a key, unless it is there already.
func (s *shard) add(id uint64, m *Mark) (added bool) {
	s.Lock()
	defer s.Unlock()
	k := s.keys.Get(id)
	if k == nil {
		k = &key{}
		k.marks = k.room[:0]
		s.keys.Put(id, k)
	} else if k.marks[len(k.marks)-1] == m {
		return false
	}
	if m.Chain != k.chain && len(k.marks) > 0 {
		k.offChain = max(k.offChain, k.fromNewest(0).slot)
	}
	k.chain, k.staleAt = m.Chain, wire.Time{}
	k.seek(m.slot)
	k.marks = append(k.marks, m)
	return true
}

// Reveal must come just before a mark's write is carried out. It numbers the write,
// and keeps reads of several keys from seeing half of it.
func (g *Gate) Reveal(m *Mark) {
	if m == nil {
		return
	}
	m.running.Store(true)
	g.Expose(m)
	number := g.revealed.Add(1)
	for _, k := range m.keys {
		k.bucket.note(m.Chain, number)
		k.bucket.touch()
	}
}

// Expose puts a mark into effect whatever the clocks say.
func (g *Gate) Expose(m *Mark) {
	if m == nil || m.From.Mono == 0 || m.exposed.Swap(true) {
		return
	}
	for _, k := range m.keys {
		s := g.shard(k.id)
		s.Lock()
		s.keys.Get(k.id).staleAt = wire.Time{}
		s.Unlock()
		k.bucket.touch()
	}
}

// Unmark removes a mark, if there is one, and resumes the reads that waited for
// nothing else, or leaves them to Resume. It reports whether a read came by one of its keys
// meanwhile, whether or not it had to wait.
func (g *Gate) Unmark(m *Mark) (met bool) {
	if m == nil {
		return false
	}
	for _, k := range m.keys {
		var read bool
		g.freed, read = g.shard(k.id).remove(k.id, m, g.freed)
		met = met || read
		k.word.Store(k.word.Load() - 1)
		k.bucket.touch()
	}
	g.resumeFreed()
	return met
}

// remove takes a mark off one key, and appends the reads that this frees. met says
// whether any read has come by the key since its last mark went.
func (s *shard) remove(id uint64, m *Mark, freed []*hold) (_ []*hold, met bool) {
	s.Lock()
	defer s.Unlock()
	k := s.keys.Get(id)
	k.drop(m)
	// A read waits for its own write and, should that be overwritten, for those
	// before it. Later writes cannot starve it.
	for len(k.holds) > 0 && (len(k.marks) == 0 || k.holds[0].Ticket.slot < k.marks[0].slot) {
		freed = append(freed, k.holds[0])
		k.holds[0], k.holds = nil, k.holds[1:]
		s.holds--
	}
	if len(k.marks) == 0 {
		s.keys.Remove(id, k)
	}
	met, k.met, k.staleAt = k.met, false, wire.Time{}
	return freed, met
}

// From returns when a mark for a write with the given stop time takes effect, for
// a write received now. It is at most limit from now. The monotonic half stands in for a
// wall clock that is set back meanwhile, so it allows for drift between the two.
func From(now wire.Time, stopTime, limit time.Duration) wire.Time {
	if stopTime <= now.Wall {
		return wire.Time{}
	}
	wait := min(stopTime-now.Wall, limit)
	return wire.Time{Mono: now.Mono + wait - wire.Drift(wait), Wall: stopTime}
}
