package sim

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/table"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/facts"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file is for R35. A reader whose disk has a share reads the other keys only from a table, which package facts fills.
// Its disk still has them, but only so that the run can check each fact, and compare the nodes at its end.

// usualTrail is as in package store.
const usualTrail = time.Second

// A foreignTable is the part of a store's table that has the keys outside its share.
type foreignTable struct {
	entries        map[string]foreignEntry
	base, unpinned wire.Slot
}

type foreignEntry struct {
	value []byte    // nil if the key is absent
	slot  wire.Slot // of its change, or zero for a fact
}

// Narrow restarts a reader with a share. It leaves the node whole unless its disk has the switch.
func (n *Node) Narrow(to share.Share) {
	n.Crash()
	if spreading := kv.SavedSpreading(n.disk.state()); spreading.IsOn() {
		n.logf("has the share %v", to)
		n.disk.share, n.disk.seed = to, spreading.Seed
	}
	n.Start()
}

// narrowAtRandom gives readers new shares now and then, until Heal. It has a generator of its own.
func (w *World) narrowAtRandom() {
	random := rand.New(rand.NewPCG(w.options.Seed, 35))
	shares := []share.Share{share.None, {Part: 1, Of: 2}, {Part: 2, Of: 2}, {Part: 1, Of: 2}, {Part: 2, Of: 3}}
	var step func()
	step = func() {
		if w.wasHealed {
			return
		}
		n := w.nodes[random.IntN(len(w.nodes))]
		isReader := n.Up() && n.Status().Ready && !n.isVoterInItsView() && n.process.machine.Spreading().IsOn()
		if isReader && (n.disk.share.IsWhole() || random.IntN(20) == 0) {
			n.TrimLog() // so that the switch is on the disk
			n.Narrow(shares[random.IntN(len(shares))])
		}
		n.Trail = []time.Duration{0, 20 * time.Millisecond, usualTrail}[random.IntN(3)]
		w.After(time.Duration(random.Int64N(int64(100*time.Millisecond))), step)
	}
	step()
}

func (n *Node) isVoterInItsView() bool {
	m, _ := n.process.requests.views.Load().Roster.Member(n.Name)
	return m.Voter
}

// isForeign is false on an empty disk, as in package store.
func (s *store) isForeign(key []byte) bool {
	return s.disk.seed != 0 && !s.disk.share.Stores(s.disk.seed, key)
}

func (s *store) beginTable(base wire.Slot) {
	s.foreign = &foreignTable{entries: map[string]foreignEntry{}, base: base}
}

func (s *store) put(slot wire.Slot, key []byte, hash uint64, value []byte) {
	s.recent.Note(uint64(slot), hash)
	s.State.Put(slot, key, hash, value)
	if s.isForeign(key) {
		s.foreign.entries[string(key)] = foreignEntry{bytes.Clone(value), slot}
	}
}

// Clear implements machine.State.
func (s *store) Clear(slot wire.Slot) {
	s.State.Clear(slot)
	s.beginTable(slot)
}

// unpinLater follows a save. It also evicts half of what may go.
func (s *store) unpinLater() {
	if s.disk.share.IsWhole() {
		return
	}
	t, saved := s.foreign, s.disk.checkpointSlot()
	s.process.after(s.process.node.Trail, func() {
		if saved > t.unpinned {
			t.unpinned = saved
			t.evict(func(key string) bool { return (s.disk.seed+share.Seed(saved)).Bin([]byte(key))%2 == 0 })
		}
	})
}

func (t *foreignTable) evict(isVictim func(key string) bool) {
	maps.DeleteFunc(t.entries, func(key string, e foreignEntry) bool { return e.slot <= t.unpinned && isVictim(key) })
}

func (t *foreignTable) get(dst, key []byte, limit int) (value []byte, found, known bool) {
	e, known := t.entries[string(key)]
	return append(dst, e.value[:min(len(e.value), limit)]...), e.value != nil, known
}

// A borrower is a store as package facts sees it. It is also its own machine.Shelf, since no time passes while one is in use.
type borrower struct{ *store }

func (b borrower) Keeps(key []byte, _ uint64) bool { return !b.isForeign(key) }
func (b borrower) Seed() share.Seed                { return b.disk.seed }
func (b borrower) Floor() wire.Slot                { return max(b.foreign.base, b.foreign.unpinned) }

func (b borrower) Shelf() machine.Shelf { return b }

func (b borrower) Fill(key []byte, hash uint64, value []byte) bool {
	if _, has := b.foreign.entries[string(key)]; has {
		return true
	}
	w, n := b.process.world, b.process.node
	if own, _ := b.State.Get(nil, key, hash, table.MaxValueSize); !bytes.Equal(own, value) && !w.forked {
		w.Failf("wrong answer: %s takes %.40q for %q, which is %.40q at its slot %d", n, value, key, own, b.process.applied())
	}
	w.probes["a fact was used"]++
	b.foreign.entries[string(key)] = foreignEntry{value: value}
	return true
}

func (b borrower) lastChange(hash uint64) wire.Slot {
	return max(wire.Slot(b.recent.Last(hash)), b.foreign.base)
}

// keepers is the loaders' facts.Fetcher.
type keepers struct {
	*facts.Fetcher
	process *process
}

func (k keepers) Fetch(user machine.User, key []byte, hash uint64, wantsAll bool, done func(isLoaded bool)) {
	k.process.dial()
	k.Fetcher.Fetch(user, key, hash, wantsAll, done)
}

func (p *process) assembleShares() {
	r := &p.requests
	r.fetcher = facts.NewFetcher(r.host, r.caller, borrower{p.store}, p.machine)
	if !p.store.disk.share.IsWhole() {
		p.loaders.Keepers = keepers{r.fetcher, p}
	}
}

func (p *process) serveFacts(session *link.Session, aside func(machine.User, func())) {
	b := borrower{p.store}
	facts.Serve(session, &facts.Data{
		Gate: p.gate, Views: &p.requests.views, Clock: p.clock, Keeps: b.Keeps, LastChange: b.lastChange,
		Memory: p.store.GetFromMemory, Disk: p.store.getFromDisk, Load: p.loadForRead, Aside: aside,
	})
}

// A nearby is what a client's read may use by itself. It notes that it has needed a keeper.
type nearby struct {
	*store
	hasMissed bool
}

func (n *nearby) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if !n.isForeign(key) {
		value, found = n.Get(dst, key, hash, limit)
		return value, found, true
	}
	value, found, known = n.foreign.get(dst, key, limit)
	n.hasMissed = n.hasMissed || !known
	return value, found, known
}

// fetchesFor is what the server does after a look. It reports whether the read's keys are being fetched. If so, it calls done later.
func (p *process) fetchesFor(r *Request, keys [][]byte, done func(isLoaded bool)) bool {
	const maxFetches = 2
	hasMissed := p.nearby.hasMissed
	if p.nearby.hasMissed = false; !hasMissed || r.fetches == maxFetches {
		return false
	}
	r.fetches++
	answered := p.expect(r)
	later := func(isLoaded bool) {
		answered()
		p.afterAside(0, func() { done(isLoaded) })
	}
	if !p.loadForRead(machine.Load{Keys: keys, Hashes: hashesOf(keys)}, later) {
		later(false)
	}
	return true
}
