package facts

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/share"
)

const (
	// Timeout ends a fetch, with all its tries.
	Timeout = link.Timeout

	// hedge allows a keeper one read of its disk.
	hedge = 2 * time.Millisecond

	// A fetch that has brought nothing is tried again after firstPause, which doubles each time.
	firstPause = 2 * time.Millisecond

	// Each user may have maxOpen fetches in each of the lanes into which the bins are cut.
	// So a silent share takes no room from the others, nor one user from another.
	laneBits = 5
	maxOpen  = 4096

	// While facts wait for the applier, their values may take so much memory. Further ones are asked for again.
	maxWaitingBytes = 32 << 20
	waitCheck       = 50 * time.Millisecond
)

// A Fetcher brings a node the keys that it does not store. Any goroutine may use it, and none waits in it.
type Fetcher struct {
	host   link.Host
	caller *link.Caller
	table  machine.Borrower
	heads  Heads

	hasWaiting atomic.Bool
	counts     struct{ fetched, waited, voided, failed atomic.Uint64 }

	mu           sync.Mutex
	open         map[string]*fetch
	lanes        map[lane]int // how many are open
	waiting      []*fetch     // for their Low
	waitingBytes int
	isTimed      bool
}

// Heads is where a node keeps the heads of large values, each until its key changes.
type Heads interface {
	// KeepHead does so only if isCurrent, which it calls once any further change would drop the head.
	KeepHead(key, head []byte, isCurrent func() bool)
	HasHead(key []byte) bool
}

// Counts are since the start.
type Counts struct {
	Fetched uint64 // keys that have come
	Waited  uint64 // facts that were ahead of this node
	Voided  uint64 // facts that could not be used
	Failed  uint64 // keys that were given up
}

type lane struct {
	user machine.User
	bins share.Bin
}

type fetch struct {
	fetcher  *Fetcher
	lane     lane
	key      []byte
	hash     uint64
	bin      share.Bin
	wantsAll bool
	done     []func(isLoaded bool) // guarded by the fetcher's lock

	deadline time.Duration
	pause    time.Duration
	fact     fact
	hasFact  bool
}

// NewFetcher returns one whose Advance the host must call after each step of the applier.
func NewFetcher(host link.Host, caller *link.Caller, table machine.Borrower, heads Heads) *Fetcher {
	return &Fetcher{host: host, caller: caller, table: table, heads: heads, open: map[string]*fetch{}, lanes: map[lane]int{}}
}

// Counts returns them.
func (f *Fetcher) Counts() Counts {
	c := &f.counts
	return Counts{Fetched: c.fetched.Load(), Waited: c.waited.Load(), Voided: c.voided.Load(), Failed: c.failed.Load()}
}

// Keeps reports whether a key is this node's own, and so not for Fetch.
func (f *Fetcher) Keeps(key []byte, hash uint64) bool { return f.table.Keeps(key, hash) }

// Fetch calls done once the table has had the key, or no keeper has given it in time. That must not block, or start a call of the link.
// The key's bytes must not change. Of a large value it may bring only the head, even if wantsAll, when it joins an earlier fetch.
func (f *Fetcher) Fetch(user machine.User, key []byte, hash uint64, wantsAll bool, done func(isLoaded bool)) {
	if !wantsAll && f.heads.HasHead(key) {
		done(true)
		return
	}
	bin := f.table.Seed().Bin(key)
	t := &fetch{fetcher: f, lane: lane{user, bin >> (16 - laneBits)}, key: key, hash: hash, bin: bin, wantsAll: wantsAll, pause: firstPause}
	t.deadline = f.host.Clock().Mono + Timeout
	switch isNew, hasRoom := f.add(t, done); {
	case !hasRoom:
		f.counts.failed.Add(1)
		done(false)
	case isNew:
		t.ask()
	}
}

func (f *Fetcher) add(t *fetch, done func(bool)) (isNew, hasRoom bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if earlier := f.open[string(t.key)]; earlier != nil {
		earlier.done = append(earlier.done, done)
		return false, true
	}
	if f.lanes[t.lane] == maxOpen {
		return false, false
	}
	f.lanes[t.lane]++
	f.open[string(t.key)] = t
	t.done = append(t.done, done)
	return true, true
}

func (t *fetch) ask() {
	f := t.fetcher
	q := question{user: t.lane.user, floor: f.table.Shelf().Floor(), applied: f.host.Applied(), wantsAll: t.wantsAll, key: t.key}
	f.caller.Start(&link.Call{Task: t, Kind: link.Fact, Body: q.encode(), Hedge: hedge, SparesVoters: true, Deadline: t.deadline})
}

// Suits implements link.Task.
func (t *fetch) Suits(_ *link.View, p *link.Peer) bool { return p.Share.Has(t.bin) }

// End implements link.Task.
func (t *fetch) End(status link.Status, reply []byte) {
	if status != link.Answered {
		t.askAgain()
		return
	}
	if t.fact, t.hasFact = parseFact(reply); !t.fetcher.await(t) {
		t.fill()
	}
}

// await reports whether the fact is from this node's future. Advance then goes on with it.
func (f *Fetcher) await(t *fetch) (waits bool) {
	if t.fact.low.Slot <= f.host.Applied() {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hasWaiting.Store(true)
	if t.fact.low.Slot <= f.host.Applied() { // Advance may have just missed it.
		return false
	}
	if f.waitingBytes+len(t.fact.value) > maxWaitingBytes {
		t.fact.value, t.hasFact = nil, false
	}
	f.counts.waited.Add(1)
	f.waiting = append(f.waiting, t)
	f.waitingBytes += len(t.fact.value)
	f.keepTime()
	return true
}

// keepTime needs the lock. It ends the waits for an applier that makes no step.
func (f *Fetcher) keepTime() {
	if f.isTimed || len(f.waiting) == 0 {
		return
	}
	f.isTimed = true
	f.host.After(waitCheck, func() {
		f.Advance()
		f.mu.Lock()
		defer f.mu.Unlock()
		f.isTimed = false
		f.keepTime()
	})
}

// Advance goes on with the facts whose wait is over.
func (f *Fetcher) Advance() {
	if !f.hasWaiting.Load() {
		return
	}
	now := f.host.Clock().Mono
	var over []*fetch
	f.mu.Lock()
	applied := f.host.Applied()
	f.waiting = slices.DeleteFunc(f.waiting, func(t *fetch) bool {
		isOver := t.fact.low.Slot <= applied || now >= t.deadline
		if isOver {
			over = append(over, t)
			f.waitingBytes -= len(t.fact.value)
		}
		return isOver
	})
	f.hasWaiting.Store(len(f.waiting) > 0)
	f.mu.Unlock()
	for _, t := range over {
		t.fill()
	}
}

// fill has the asker's half of R35.
func (t *fetch) fill() {
	f, fact := t.fetcher, t.fact
	t.fact.value = nil
	applied := f.host.Applied()
	if t.hasFact && fact.low.Slot <= applied && f.host.Views.Load().Agrees(fact.low, applied) {
		for shelf := f.table.Shelf(); fact.high >= shelf.Floor(); shelf = f.table.Shelf() {
			if t.shelve(shelf, fact) {
				f.counts.fetched.Add(1)
				t.end(true)
				return
			}
		}
	}
	f.counts.voided.Add(1)
	t.askAgain()
}

// shelve reports whether there is no more to be done.
func (t *fetch) shelve(shelf machine.Shelf, fact fact) bool {
	if !fact.isHead {
		return shelf.Fill(t.key, t.hash, fact.value)
	}
	f := t.fetcher
	f.heads.KeepHead(t.key, fact.value, func() bool {
		_, _, hasEntry := f.table.GetFromMemory(nil, t.key, t.hash, 0)
		return !hasEntry && fact.high >= f.table.Shelf().Floor() // The floor comes second, or the entry could go in between.
	})
	return true
}

// askAgain gives up at once if no keeper is even heard, so that the reads of a lost share do not pile up.
func (t *fetch) askAgain() {
	f := t.fetcher
	view := f.host.Views.Load()
	hasKeeper := slices.ContainsFunc(view.Peers, func(p link.Peer) bool { return t.Suits(view, &p) })
	if !hasKeeper || f.host.Clock().Mono+t.pause >= t.deadline {
		f.counts.failed.Add(1)
		t.end(false)
		return
	}
	pause := t.pause
	t.pause *= 2
	f.host.After(pause, t.ask)
}

func (t *fetch) end(isLoaded bool) {
	f := t.fetcher
	f.mu.Lock()
	delete(f.open, string(t.key))
	if f.lanes[t.lane]--; f.lanes[t.lane] == 0 {
		delete(f.lanes, t.lane)
	}
	f.mu.Unlock()
	for _, done := range t.done {
		done(isLoaded)
	}
}
