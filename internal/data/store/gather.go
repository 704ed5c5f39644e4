package store

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

const (
	// Saves are gathered once they have outrun easyRate changes a second by gatherBurst changes,
	// and until they have fallen back by as many, or by maxExcess. A large value counts as several.
	maxEasyRate    = 50_000
	gatherBurst    = 10_000
	maxExcess      = 100_000
	bytesPerChange = 1 << 10

	// maxSetSize holds a little over a million small writes. A start after a crash redoes two sets at most.
	maxSetSize = 256 << 20

	// A smaller set than this would not repay the syncs of its files.
	minSetSize = 4 << 20
)

var errUnwritten = errors.New("earlier changes could not be written")

// A gatherer saves the state in large sorted pieces, while writes come quickly.
//
// Pebble would write each change to its log, find its place in a skip list, and write it again
// at the next flush. But the node's own log has every write, and the table has every new value. So
// saves are only copied into the open changeSet. When that is full it is sealed, and a goroutine
// sorts it and hands it to Pebble as finished files, while the next one fills.
//
//	SaveState ──► open set ──► sealed set ──► Pebble
//	              └─────── records are read from all three
//
// Callers see no difference, except in time:
//
//   - A set goes to the disk whole, with its last checkpoint, and only after the set before it.
//   - Keys stay pinned in the table, and entries in the log, until their set is on the disk.
//   - A scan of records sees the sets as layers over the disk. Whatever else reads the saved
//     state, such as a scan of keys, an audit or a snapshot, calls flush first.
//   - After a crash, Open redoes the lost sets from the log: see Options.Redo.
type gatherer struct {
	store *Store
	state *stateDB

	mu       sync.Mutex
	excess   float64 // changes beyond easyRate
	notedAt  time.Time
	isBusy   bool
	open     *changeSet // or nil
	lastSeal *writing   // or nil
	blocks   blocks

	// A scan holds shown while it takes the layers and opens its iterator. So the disk
	// that it sees has no set but those in the layers, and all sets before them.
	shown  sync.RWMutex
	layers []layer // oldest first; the slice is replaced, and never changed
}

// A writing is a sealed set on its way to the disk.
type writing struct {
	done    chan struct{}
	err     error
	leisure *leisure
}

func (w *writing) wait() error {
	if w == nil {
		return nil
	}
	defer w.leisure.hurry()()
	<-w.done
	return w.err
}

// save makes the saves visible to scans. They all have a checkpoint.
func (g *gatherer) save(saves []*machine.Save, logBatches uint64) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, save := range saves {
		l := loadOf(save)
		g.noteChanges(l.changes + l.size/bytesPerChange)
		if !g.isWanted() || !l.fitsIn(g.store.options.setSize()) {
			return g.saveDirectly(saves[i:], logBatches)
		}
		if err := g.makeRoomFor(l); err != nil {
			return err
		}
		g.open.add(save, l, logBatches)
		g.show(g.open, g.open.records)
		g.state.latest.Store(save.Checkpoint)
	}
	return nil
}

func (g *gatherer) saveDirectly(saves []*machine.Save, logBatches uint64) error {
	for _, save := range saves[1:] {
		g.noteChanges(len(save.Mutations))
	}
	if err := g.seal(); err != nil {
		return err
	}
	if err := g.lastSeal.wait(); err != nil {
		return err
	}
	return g.state.save(saves, logBatches)
}

// noteForeign counts the changes to keys that others store. Each brings this node as much of the stream and the
// window as one of its own. Without them, a node whose disk was the limit would seem at ease, and write all that twice.
func (g *gatherer) noteForeign(count int) {
	if count > 0 {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.noteChanges(count)
	}
}

func (g *gatherer) noteChanges(count int) {
	now := time.Now()
	g.excess = max(g.excess-g.easyRate()*now.Sub(g.notedAt).Seconds(), 0)
	g.notedAt = now
	if g.excess == 0 {
		g.isBusy = false
	}
	g.excess = min(g.excess+float64(count), maxExcess)
	if g.excess >= gatherBurst {
		g.isBusy = true
	}
}

// easyRate is lower on a small node, where it is the rate that fills a write buffer in a second.
func (g *gatherer) easyRate() float64 {
	const bufferedPerChange = 256
	return float64(min(g.store.options.memtableSize()/bufferedPerChange, maxEasyRate))
}

// isWanted says no for the first checkpoint, which must be synced at once. It also does where
// the disk is nearly full, since writes are refused by what is free now.
func (g *gatherer) isWanted() bool {
	s := g.store
	if s.options.setSize() == 0 {
		return false
	}
	if g.state.saved.Load() == nil || s.Room() != machine.Ample || s.IsTight() {
		return false
	}
	// Other programs may have taken the space that the sets were sized for.
	if headroom := s.space.headroom.Load(); headroom > 0 && int64(s.options.setSize()) > headroom/exhaustedShare {
		return false
	}
	if s.options.isBusy != nil {
		return s.options.isBusy()
	}
	return g.isBusy
}

func (g *gatherer) makeRoomFor(l load) error {
	if g.open != nil && g.open.hasRoomFor(l) && !g.store.rereads.areTooMany() {
		return nil
	}
	if err := g.seal(); err != nil {
		return err
	}
	g.store.rereads.reset()
	block, err := g.blocks.take(g.store)
	if err == nil {
		g.open = newChangeSet(block)
	}
	return err
}

// seal starts to write the open set, if there is one, once the set before it is on the disk.
func (g *gatherer) seal() error {
	if g.open == nil {
		return nil
	}
	if err := g.lastSeal.wait(); err != nil {
		return err
	}
	set, w := g.open, &writing{done: make(chan struct{}), err: errUnwritten, leisure: &g.store.leisure}
	g.open, g.lastSeal = nil, w
	go func() {
		defer close(w.done)
		w.leisure.spread(func() {
			g.store.must(g.store.writeSet(g.state, set))
			g.show(set)
			g.blocks.putBack(g.store, set)
			g.store.unpin() // After many deletions, this is a third of the work.
		})
		w.err = nil
	}()
	return nil
}

// show replaces a set's layer.
func (g *gatherer) show(set *changeSet, replacement ...layer) {
	g.shown.Lock()
	defer g.shown.Unlock()
	others := slices.DeleteFunc(slices.Clone(g.layers), func(l layer) bool { return l.set == set })
	g.layers = append(others, replacement...)
}

// isEmpty reports whether Pebble has every save.
func (g *gatherer) isEmpty() bool {
	g.shown.RLock()
	defer g.shown.RUnlock()
	return len(g.layers) == 0
}

// flush returns once Pebble has all that has been saved so far. Saves go on meanwhile.
func (g *gatherer) flush() error {
	if g.isEmpty() {
		return nil
	}
	g.mu.Lock()
	wanted, last := g.open, g.lastSeal
	g.mu.Unlock()
	if err := last.wait(); err != nil || wanted == nil {
		return err
	}
	var err error
	g.mu.Lock()
	if g.open == wanted {
		err = g.seal()
	}
	last = g.lastSeal
	g.mu.Unlock()
	return errors.Join(err, last.wait())
}

// review ends the gathering once the writes have slowed, even if no save comes.
func (g *gatherer) review() error {
	if !g.mu.TryLock() {
		return nil
	}
	defer g.mu.Unlock()
	if g.noteChanges(0); g.isWanted() {
		return nil
	}
	g.store.leisure.setFactor(0)
	return errors.Join(g.seal(), g.blocks.free())
}

// scanRecords visits [lower, upper) as of the latest save.
func (g *gatherer) scanRecords(lower, upper []byte, visit func(key, value []byte) bool) error {
	g.shown.RLock()
	all := openWalk(g.state.db, lower, upper)
	for _, l := range g.layers {
		l.set.readers.RLock()
		defer l.set.readers.RUnlock()
		all = l.over(all, lower, upper)
	}
	g.shown.RUnlock()
	return all(visit)
}

// close drops the open set. There must be no other callers.
func (g *gatherer) close() error {
	err := g.lastSeal.wait()
	if g.open != nil {
		g.blocks.putBack(g.store, g.open)
	}
	g.blocks.returning.Wait()
	return errors.Join(err, g.blocks.free())
}
