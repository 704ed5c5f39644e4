package store

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/data/catalog"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// cataloguerInterval is how soon the first eviction is noticed.
	cataloguerInterval = 100 * time.Millisecond

	// A start on terabytes has many indexes to read. It publishes what it has after each
	// buildPatience, so that keys are unpinned meanwhile.
	buildPatience = 500 * time.Millisecond

	// Write buffers are flushed for the table's sake at most once in a flushInterval.
	flushInterval = time.Second
)

// A cataloguer keeps a catalog of the state's files in the view, while some keys are only on disk.
//
// A miss must find each key's newest version in that catalog. Three rules see to it:
//
//   - Before there is a catalog, the cataloguer stops the unpinning at what Pebble has by then.
//   - It publishes a catalog only if its files have every slot that may have been unpinned.
//   - Only after that does it let the unpinning go on, as far as those files reach.
//
// It learns how far they reach from the checkpoint in them, which is saved with the keys.
type cataloguer struct {
	store *Store
	view  *view // nil while no catalog is needed

	isStale   bool // the files have changed, or some are not yet in the catalog
	checkedAt time.Time
}

func (s *Store) runCataloguer() {
	c := cataloguer{store: s}
	defer func() { s.must(c.leave()) }()
	ticker := time.NewTicker(cataloguerInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.refiled: // Small files may change fifty times a second, and the next tick is soon enough.
			c.isStale = true
			continue
		case <-s.overfull:
			c.isStale = true
		case <-ticker.C:
			if !s.share.IsWhole() {
				s.unpin() // The trail moves without saves too.
			}
		}
		start := time.Now()
		s.must(c.step())
		const restFactor = 4 // Each step goes through all the files.
		clock.Sleep(s.ctx, min(restFactor*time.Since(start), cataloguerInterval))
	}
}

// yieldToCataloguer holds a save back for one of the cataloguer's steps, while keys that wait for
// the catalog keep the table over its size. It would otherwise grow by all that is written between two steps.
func (s *Store) yieldToCataloguer() {
	const slackShare = 16
	size := s.options.tableSize()
	v := s.view.Load()
	if v.table.Bytes() <= size+size/slackShare {
		return
	}
	s.unpinning.Lock()
	isAwaited := v.pinned != 0 && v.pinned <= v.state.savedSlot()
	s.unpinning.Unlock()
	if isAwaited {
		select {
		case s.overfull <- struct{}{}:
		case <-s.ctx.Done():
		}
	}
}

func (c *cataloguer) step() error {
	v := c.store.acquireView()
	defer v.state.release()
	isNeeded := !v.complete()
	if v != c.view || !isNeeded {
		if err := c.leave(); err != nil || !isNeeded {
			return err
		}
		c.enter(v)
	}
	if c.isStale {
		if err := c.publish(); err != nil {
			return err
		}
	}
	return c.flushIfNeeded()
}

func (c *cataloguer) enter(v *view) {
	*c = cataloguer{store: c.store, view: v, isStale: true}
	if !v.table.Evicted() { // Little data is all in memory before a flush would pay.
		c.checkedAt = time.Now()
	}
	c.store.unpinning.Lock()
	defer c.store.unpinning.Unlock()
	v.pinned = v.state.savedSlot() + 1
}

func (c *cataloguer) leave() error {
	if c.view == nil {
		return nil
	}
	err := c.view.catalog.Swap(nil).Close(nil)
	c.view.table.Cede(0)
	c.pinFrom(0)
	c.view = nil
	return err
}

func (c *cataloguer) pinFrom(slot wire.Slot) {
	c.store.unpinning.Lock()
	c.view.pinned = slot
	c.store.unpinning.Unlock()
	c.store.unpin()
}

func (c *cataloguer) publish() error {
	v := c.view
	c.isStale = false
	reach, err := v.state.flushedSlot() // first, as the files can only get further
	if err != nil || reach+1 < v.pinned {
		return err
	}
	c.store.assertMayReadDisk(v, reach)
	levels, err := v.state.db.SSTables(pebble.WithKeyRangeFilter(bounds(machine.Data, nil, nil)))
	if err != nil {
		return err
	}
	previous := v.catalog.Load()
	next, err := catalog.Build(levels, previous, c.options())
	if err != nil {
		return errors.Join(err, next.Close(previous))
	}
	c.isStale = next.IsRushed()
	v.catalog.Store(next)
	v.table.Cede(next.Bytes())
	c.pinFrom(reach + 1)
	return previous.Close(next)
}

func (c *cataloguer) options() catalog.Options {
	s, state := c.store, c.view.state
	return catalog.Options{
		FS: s.options.FS, Dir: s.folder.path(stateName(state.generation)), Reader: state.options.MakeReaderOptions(),
		MaxBytes: s.options.tableSize() / 2, MaxFiles: stateFiles() - state.options.MaxOpenFiles - compactionFiles, Patience: buildPatience,
	}
}

// flushIfNeeded hurries a write buffer that might take hours to fill, if the first catalog or the table waits for it.
func (c *cataloguer) flushIfNeeded() error {
	v := c.view
	if time.Since(c.checkedAt) < flushInterval || c.store.Room() == machine.Exhausted {
		return nil
	}
	c.checkedAt = time.Now()
	if v.catalog.Load() != nil && !v.table.IsObstructed() {
		return nil
	}
	_, err := v.state.db.AsyncFlush()
	return err
}

// flushedSlot returns the slot of the checkpoint in the files, leaving out the write buffers.
func (d *stateDB) flushedSlot() (wire.Slot, error) {
	it, err := d.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return 0, err
	}
	var checkpoint *wire.Checkpoint
	if it.SeekPrefixGE(checkpointKey) {
		checkpoint, err = codec.ParseCheckpoint(it.Value())
	}
	return slotOf(checkpoint), errors.Join(err, it.Close())
}
