package kv

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

const (
	keysPerReap = 256

	// manyKeys is how many a round must have found for the next not to repeat them.
	manyKeys = 4 << 10

	noDeadline = math.MaxInt64
)

// A reapLimit bounds one search for keys that are due.
type reapLimit struct{ keys, bytes int }

var (
	// A round of chores ends at most so many keys, or bytes of them.
	roundLimit = reapLimit{keys: 16 << 10, bytes: 1 << 20}

	// Between rounds, a search goes on in smaller steps. Short keys cost the most for their bytes.
	stepLimit = reapLimit{keys: 8 << 10, bytes: 1 << 20}
)

// deadlines finds the keys whose time has come.
//
// A deadline does nothing by itself. The key stays until the leader orders a chore that names the
// key and that deadline, or a command meets it first: see overdue.go. So a key's end is a write like any
// other: it is marked and released, and has its place in the stream. The deadline serves as the key's
// version, since a key that has been written meanwhile and has the same one is due all the same.
//
// The index is on disk, as records without a value under
//
//	+----------------+-------------+-----+
//	| recordDeadline | deadline:64 | key |
//	+----------------+-------------+-----+
//
// It has every key's deadline, and no other. The first release also left those that a
// plain SET overwrote. The chore clears these away when they fall due.
//
// What is in memory differs between nodes. It only keeps a search from wading through
// the tombstones of all the entries before it, and a plain SET from reading the disk.
type deadlines struct {
	keys *keyFilter

	// from is at or before every entry that has not been passed over.
	from int64

	passed passedOver

	// front, unless nil, is a whole entry that is too. Very many keys may have the same deadline, and
	// each search would otherwise pass the tombstones of all that have ended.
	front []byte

	// A search cannot see the entries that are settled but not saved. older is the
	// earliest of those that may be so through the stream's position olderAt, and newer
	// the earliest since.
	older, newer int64
	olderAt      uint64

	// resume is where the last search was cut short, or nil. Its chores are still on their
	// way when the next begins, so that goes on from there rather than repeat them.
	resume []byte

	// A round starts again from the oldest entry, in case a chore was lost. That repeats the chores that are on
	// their way, which would halve the pace between regions. So while many keys are ending and the
	// oldest is not stuck, a round goes on from reached, the first deadline that no search has covered.
	reached int64
	oldest  []byte // entry, as of the last round
	found   int    // keys, since the last round began
}

// A passedOver is the due keys whose share has no keeper in reach. No chore could end them (R34), so searches leave them
// behind. Otherwise they would head the index for good, and the brake would take them for a backlog and slow all writers.
type passedOver struct {
	seed     share.Seed
	bins     share.Spans
	earliest int64 // of their deadlines
}

// takes reports whether an entry is to be passed over, and notes it.
func (p *passedOver) takes(entry []byte) bool {
	if !p.bins.Have(p.seed, entry[numberSize:]) {
		return false
	}
	p.earliest = min(p.earliest, int64(numberOf(entry)))
	return true
}

// passOver says which bins are lost. If that has changed, searches go back for all that they have left behind.
func (d *deadlines) passOver(seed share.Seed, lost share.Spans) {
	if slices.Equal(lost, d.passed.bins) {
		return
	}
	if d.passed.earliest != noDeadline {
		d.from, d.front, d.resume, d.found = d.earliest(), nil, nil, 0
	}
	d.passed = passedOver{seed, lost, noDeadline}
}

// earliest is at or before every entry.
func (d *deadlines) earliest() int64 { return min(d.from, d.passed.earliest) }

// A keyFilter is a Bloom filter of the keys that have had a deadline since the node started.
// A key that is not in it has none, so overwriting it needs no look at the old value. The
// filter fills up over some millions of keys, and then most overwrites do look.
//
// The applier changes it, and the loop asks it too.
type keyFilter struct {
	_    cpu.CacheLinePad
	bits atomic.Pointer[filterWords] // nil while it is empty
	full atomic.Bool
	_    cpu.CacheLinePad
}

type filterWords [filterBits / 64]atomic.Uint64

const (
	filterBits = 8 << 20

	// maxFilterLoad bounds the time that a start spends on reading the index.
	maxFilterLoad = 1 << 20
)

func (f *keyFilter) add(hash uint64) {
	if f.bits.Load() == nil {
		f.bits.Store(new(filterWords))
	}
	if word, bit := &f.bits.Load()[hash%filterBits/64], uint64(1)<<(hash%64); word.Load()&bit == 0 { // The loop keeps its copy of the line.
		word.Or(bit)
	}
}

// warm asks for the memory of some keys. It is not for writing: most have their bit already, or get none.
func (f *keyFilter) warm(hashes []uint64) {
	if bits := f.bits.Load(); bits != nil {
		for _, hash := range hashes {
			cpucache.Fetch(bits[hash%filterBits/64:][:1])
		}
	}
}

func (f *keyFilter) mayHave(hash uint64) bool {
	bits := f.bits.Load()
	if bits == nil {
		return false
	}
	return f.full.Load() || bits[hash%filterBits/64].Load()&(1<<(hash%64)) != 0
}

func (f *keyFilter) clear() {
	f.bits.Store(nil)
	f.full.Store(false)
}

func loadDeadlines(state machine.State) deadlines {
	d := deadlines{keys: new(keyFilter), from: noDeadline, older: noDeadline, newer: noDeadline, passed: passedOver{earliest: noDeadline}}
	count := 0
	state.Scan(machine.Records, []byte{recordDeadline}, []byte{recordDeadline + 1}, func(entry, _ []byte) bool {
		d.from = min(d.from, int64(numberOf(entry)))
		d.keys.add(gate.Hash(entry[numberSize:]))
		count++
		return count <= maxFilterLoad
	})
	d.keys.full.Store(count > maxFilterLoad)
	return d
}

func appendDeadlineEntry(mutations []machine.Mutation, deadline int64, key, value []byte, spare *spare) []machine.Mutation {
	indexKey := appendNumber(spare.take(numberSize+len(key)), recordDeadline, uint64(deadline))
	added := extend(&mutations)
	added.Space, added.Key, added.Value = machine.Records, append(indexKey, key...), value
	return mutations
}

// settle appends what a change does to the index.
func (d *deadlines) settle(mutations []machine.Mutation, ch *change, spare *spare) []machine.Mutation {
	deadline := deadlineIn(ch.record)
	if deadline == ch.oldDeadline {
		return mutations
	}
	if ch.oldDeadline != 0 {
		mutations = appendDeadlineEntry(mutations, ch.oldDeadline, ch.key, nil, spare)
	}
	if deadline != 0 {
		if deadline <= d.from {
			d.front = nil
		}
		d.from, d.newer = min(d.from, deadline), min(d.newer, deadline)
		mutations = appendDeadlineEntry(mutations, deadline, ch.key, []byte{}, spare)
	}
	return mutations
}

// review returns how long the oldest saved deadline has been due. position is the stream's last.
func (d *deadlines) review(state machine.State, now int64, position uint64) (late time.Duration) {
	if d.from > now {
		return 0
	}
	scanRecords(state, recordEntry, d.olderAt, func(uint64, []byte) bool {
		d.older, d.olderAt, d.newer = d.newer, position, noDeadline
		return false
	})
	oldest, isLost := d.findOldest(state, now)
	deadline, unsaved := int64(numberOf(oldest)), min(d.older, d.newer)
	d.from = min(deadline, unsaved)
	d.front = nil
	if deadline < unsaved {
		d.front = oldest
	}
	hasMoved := bytes.Compare(oldest, d.oldest) > 0
	if d.resume == nil && d.found >= manyKeys && hasMoved {
		d.resume = indexAt(max(d.reached, d.from))
	}
	d.oldest = oldest
	d.found = 0
	if isLost {
		return 0
	}
	return time.Duration(min(now-deadline, math.MaxInt32)) * time.Millisecond
}

// findOldest returns the first due entry that is not passed over, or the place after them all.
// If there are too many to pass at once, it returns one of those.
func (d *deadlines) findOldest(state machine.State, now int64) (oldest []byte, isLost bool) {
	oldest, count := indexAt(now+1), 0
	state.Scan(machine.Records, d.start(), indexAt(now+1), func(entry, _ []byte) bool {
		count++
		takes := d.passed.takes(entry)
		if takes && count < roundLimit.keys {
			return true
		}
		oldest, isLost = bytes.Clone(entry), takes
		return false
	})
	return oldest, isLost
}

func (d *deadlines) start() []byte {
	if d.front != nil {
		return d.front
	}
	return indexAt(d.from)
}

func indexAt(deadline int64) []byte { return appendNumber(nil, recordDeadline, uint64(deadline)) }

// first returns the earliest saved deadline in (after, through], or zero.
func (d *deadlines) first(state machine.State, after, through int64) (deadline int64) {
	if d.from > through || after >= through {
		return 0
	}
	start := d.start()
	if after >= d.from {
		start = indexAt(after + 1)
	}
	state.Scan(machine.Records, start, indexAt(through+1), func(entry, _ []byte) bool {
		deadline = int64(numberOf(entry))
		return false
	})
	return deadline
}

// due returns chores of some form for the keys whose deadline is at or before now.
func (d *deadlines) due(state machine.State, form byte, now int64, limit reapLimit) (chores [][]byte) {
	from := d.resume
	d.resume = nil
	if d.from > now {
		return nil
	}
	if from == nil {
		from = d.start()
	}
	count, passed, size := 0, 0, 0
	var previous uint64
	state.Scan(machine.Records, from, indexAt(now+1), func(entry, _ []byte) bool {
		if count == limit.keys || size >= limit.bytes || passed == roundLimit.keys {
			d.resume = bytes.Clone(entry)
			return false
		}
		if d.passed.takes(entry) {
			passed++
			return true
		}
		start := entry[:numberSize]
		if count%keysPerReap == 0 {
			chores = append(chores, appendBody([]byte{form}, nil, now, reapCommand.Name, nil))
		} else if numberOf(entry) == previous {
			start = nil
		}
		previous = numberOf(entry)
		last := &chores[len(chores)-1]
		*last = appendField(appendField(*last, entry[numberSize:]), start)
		count++
		size += len(entry)
		return true
	})
	d.found += count
	d.reached = now + 1
	return chores
}

// reapCommand is the chore that ends keys. Each of its keys is followed by the start
// of its entry in the index, or by nothing if that is as for the key before.
// In the stream it has only the keys that it did end.
var reapCommand = Command{"EXPIRED", Write, -3, keyPairs, reap}

func reap(c *call) error {
	var ended [][]byte
	var entry []byte
	for i, key := range c.keys {
		if stated := c.args[2+2*i]; len(stated) > 0 {
			entry = stated
		}
		if len(entry) != numberSize || !c.knowsHead(key, c.hashes[i]) {
			continue
		}
		if c.op.isClear && int64(numberOf(entry)) > c.op.machine.ClosedTime() { // It has no marks, and time has been set back.
			continue
		}
		if int64(numberOf(entry)) > c.op.clock && c.scripts.clock.isHeld() { // Its maker went by the new time.
			continue
		}
		if deadline, old := int64(numberOf(entry)), c.head(i); old.deadline == deadline && deadline != 0 {
			c.remove(i, old)
			c.raise(i, eventExpired)
			ended = append(ended, key)
		} else {
			c.op.others = appendDeadlineEntry(c.op.others, deadline, key, nil, &c.op.machine.spare)
		}
	}
	c.op.entry = nil
	if len(ended) > 0 {
		c.op.entry = appendBody(nil, nil, c.now(), string(c.args[0]), ended)
	}
	return c.replyInt(int64(len(ended)))
}
