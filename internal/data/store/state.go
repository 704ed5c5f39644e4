package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// checkpointKey sorts after every space, so a snapshot that has it is whole.
var checkpointKey = []byte("\xffcheckpoint")

func appendStateKey(dst []byte, space machine.Space, key []byte) []byte {
	return append(append(dst, byte(space)), key...)
}

// bounds returns the keys that delimit [from, to) in a space.
func bounds(space machine.Space, from, to []byte) (lower, upper []byte) {
	if to == nil {
		return appendStateKey(nil, space, from), appendStateKey(nil, space+1, nil)
	}
	return appendStateKey(nil, space, from), appendStateKey(nil, space, to)
}

// A stateDB holds the state machine's spaces and the checkpoint that they are as
// of, which is written in the same batch. Installing a snapshot replaces the
// whole database with one of the next generation, so readers hold a share of it
// and the old one goes away behind the last of them.
type stateDB struct {
	chain // whose note is how many batches the log had then

	generation uint64
	part       part // fixed before any view has this state
	folder     folder
	options    *pebble.Options
	gatherer   gatherer
	garbage    garbage
	inputs     inputChecks
	seed       atomic.Uint64 // for those; zero until the first has been read from the disk
	keyCount   keyCount
	lastDepth  atomic.Pointer[knownDepth]
	swept      atomic.Bool // no key has changed since the last sweep began

	users         sync.RWMutex                    // locked for good by close
	latest        atomic.Pointer[wire.Checkpoint] // of the last save; nil while empty
	saved         atomic.Pointer[wire.Checkpoint] // the last that Pebble has; the saves after it are gathered
	synced        atomic.Pointer[wire.Checkpoint] // at or before saved
	getsLoneFiles bool                            // the last keys that were ingested overlapped nothing
	key           []byte                          // save's buffer
	piles         [1 + 256][]*machine.Mutation    // likewise: Data, and then each kind of record
}

func (s *Store) openState(generation uint64, mustExist bool) (*stateDB, error) {
	options := s.stateOptions(mustExist)
	db, err := s.openPebble(stateName(generation), options)
	if err != nil {
		return nil, err
	}
	if err := s.folder.removeIncoming(stateName(generation)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	part, err := readPart(db)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	d := &stateDB{chain: chain{db: db}, generation: generation, part: part, folder: s.folder, options: options}
	d.gatherer = gatherer{store: s, state: d}
	return d, nil
}

// loadCheckpoint is for a database that was just opened or ingested into, both
// of which leave everything synced.
func (d *stateDB) loadCheckpoint() (*wire.Checkpoint, error) {
	checkpoint, err := readRecord(d.db, checkpointKey, codec.ParseCheckpoint)
	d.latest.Store(checkpoint)
	d.saved.Store(checkpoint)
	d.synced.Store(checkpoint)
	return checkpoint, err
}

func slotOf(checkpoint *wire.Checkpoint) wire.Slot {
	if checkpoint == nil {
		return 0
	}
	return checkpoint.Slot
}

func (d *stateDB) savedSlot() wire.Slot { return slotOf(d.saved.Load()) }

// save gives Pebble the saves as one batch. They all have a checkpoint.
func (d *stateDB) save(saves []*machine.Save, logBatches uint64) error {
	checkpoint := saves[len(saves)-1].Checkpoint
	// The first checkpoint founds the cluster, and no log could replay that.
	err := d.commit(&pebble.WriteOptions{Sync: d.saved.Load() == nil}, logBatches, func(batch *pebble.Batch) error {
		return errors.Join(d.mutateAll(batch, saves), batch.Set(checkpointKey, codec.AppendCheckpoint(nil, checkpoint), nil))
	})
	if err != nil {
		return err
	}
	var dropped garbage
	for _, save := range saves {
		dropped.note(save)
	}
	d.noteSaved(checkpoint, &dropped, slices.ContainsFunc(saves, mayFreeSpace))
	d.latest.Store(checkpoint)
	return nil
}

// noteSaved follows each write to Pebble.
func (d *stateDB) noteSaved(checkpoint *wire.Checkpoint, dropped *garbage, mayFreeSpace bool) {
	d.saved.Store(checkpoint)
	d.garbage.add(dropped)
	if mayFreeSpace {
		d.swept.Store(false)
	}
}

// mayFreeSpace reports whether a save changes a key or trims the stream. A tick does neither.
func mayFreeSpace(save *machine.Save) bool {
	return slices.ContainsFunc(save.Mutations, func(m machine.Mutation) bool { return m.Space == machine.Data || m.Ranged })
}

// mutateAll writes one kind of record at a time. Each kind comes in key order, and Pebble
// finds a key's place at once if it follows the last one. Nothing passes a ranged deletion.
func (d *stateDB) mutateAll(batch *pebble.Batch, saves []*machine.Save) (err error) {
	for _, save := range saves {
		for i := range save.Mutations {
			m, pile := &save.Mutations[i], 0
			if m.Ranged {
				err = errors.Join(err, d.mutatePiles(batch), d.mutate(batch, m))
				continue
			}
			if m.Space == machine.Records && len(m.Key) > 0 {
				pile = 1 + int(m.Key[0])
			}
			d.piles[pile] = append(d.piles[pile], m)
		}
	}
	return errors.Join(err, d.mutatePiles(batch))
}

func (d *stateDB) mutatePiles(batch *pebble.Batch) (err error) {
	for i, pile := range &d.piles {
		for _, m := range pile {
			err = cmp.Or(err, d.mutate(batch, m))
		}
		clear(pile)
		d.piles[i] = pile[:0]
	}
	return err
}

func (d *stateDB) mutate(batch *pebble.Batch, m *machine.Mutation) error {
	if m.Ranged {
		if lower, upper := bounds(m.Space, m.Key, m.End); bytes.Compare(lower, upper) < 0 {
			return batch.DeleteRange(lower, upper, nil)
		}
		return nil
	}
	d.key = appendStateKey(d.key[:0], m.Space, m.Key)
	return batchWriter{batch}.put(change{d.key, m.Value})
}

// sync makes what has been saved durable, and returns its slot.
func (d *stateDB) sync() (wire.Slot, error) {
	saved := d.saved.Load()
	if saved != d.synced.Load() {
		if err := d.db.LogData(nil, pebble.Sync); err != nil {
			return 0, err
		}
		d.synced.Store(saved)
	}
	return slotOf(saved), nil
}

// get appends the saved value of a key in Data to dst. It leaves out the filters of the last level,
// which would not stay in Pebble's cache.
func (d *stateDB) get(dst, key []byte, limit int) (_ []byte, found bool, err error) {
	value, closer, err := d.db.Get(appendStateKey(make([]byte, 0, 1+len(key)), machine.Data, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return dst, false, nil
	} else if err != nil {
		return dst, false, err
	}
	dst = append(dst, value[:min(len(value), limit)]...)
	return dst, true, closer.Close()
}

// acquire keeps the database open until release, unless it is already closing.
func (d *stateDB) acquire() bool { return d.users.TryRLock() }

func (d *stateDB) release() { d.users.RUnlock() }

func (d *stateDB) close() error {
	d.users.Lock()
	return errors.Join(d.gatherer.close(), d.db.Close())
}

// destroy closes and removes a database that is not, or is no longer, the state.
func (d *stateDB) destroy() error {
	return errors.Join(d.close(), d.folder.fs.RemoveAll(d.folder.path(stateName(d.generation))))
}

// Scan implements machine.State. A scan of Data may first wait for the disk, so the protocol's loop must make none.
func (s *Store) Scan(space machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	state := s.acquireView().state
	defer state.release()
	if space == machine.Records {
		s.scanSpace(state.gatherer.scanRecords, space, from, to, visit)
		return
	}
	s.must(state.gatherer.flush())
	s.scanSpace(scannerOf(state.db), space, from, to, visit)
}

// A scanner visits the keys of a database in [lower, upper), until visit returns false.
type scanner func(lower, upper []byte, visit func(key, value []byte) bool) error

func scannerOf(r pebble.Reader) scanner {
	return func(lower, upper []byte, visit func(key, value []byte) bool) error {
		return scan(r, lower, upper, visit)
	}
}

func (s *Store) scanSpace(scan scanner, space machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	lower, upper := bounds(space, from, to)
	if bytes.Compare(lower, upper) >= 0 {
		return
	}
	s.must(scan(lower, upper, func(key, value []byte) bool { return visit(key[1:], value) }))
}
