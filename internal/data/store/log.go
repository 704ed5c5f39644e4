package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	entryPrefix = 'e' // then the last slot of a run, big-endian

	// runBytes is about the most that a run holds, and so what reading one entry costs.
	runBytes = 32 << 10

	// founded notes that the state's first checkpoint was synced before a batch.
	founded = 1
)

var (
	entriesEnd    = []byte{entryPrefix + 1}
	generationKey = []byte("generation")
	voteKey       = []byte("vote")
	historyKey    = []byte("history")  // with no value: see machine.Boot.SavedHistory
	findingsKey   = []byte("findings") // with no value: the folder has had a file of them
	lossKey       = []byte("loss")     // with no value: see machine.History.LogIsCut
)

func entryKey(slot wire.Slot) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryPrefix}, uint64(slot))
}

func slotIn(key []byte) (slot wire.Slot, isEntry bool) {
	if len(key) != 9 || key[0] != entryPrefix {
		return 0, false
	}
	return wire.Slot(binary.BigEndian.Uint64(key[1:])), true
}

// A logDB holds what must be synced before a vote counts: the vote and the
// entries. It also names the generation of the state, so that one atomic write
// can adopt a snapshot and drop the entries that it covers.
//
// A key costs Pebble more than a small write is worth, so each holds a run of
// consecutive entries. No two runs share a slot. A run is under its last slot, so that
// a seek finds the one with a given slot, and trimming never takes one that is needed.
type logDB struct {
	chain
	receipt *receipt
	note    uint64 // that every batch leaves: zero, and then founded for good

	lacksCount bool // as of its opening

	noted *wire.Checkpoint // the last that this run put under redoKey

	highest wire.Slot    // no run ends beyond this
	run     []wire.Entry // save's buffer
}

func (s *Store) openLog(mustExist bool) (*logDB, error) {
	db, err := s.openPebble(logName, s.logOptions(mustExist))
	if err != nil {
		return nil, err
	}
	// Until a save has looked, any slot may be taken.
	l := &logDB{chain: chain{db: db, indexed: true}, highest: math.MaxUint64}
	err = l.putBackCopies(s.folder, s.options)
	if err == nil && l.lacksCount && !mustExist { // so that no power cut leaves a new folder without one
		err = s.folder.write(syncedName, encodeCount(0))
	}
	if err == nil {
		l.mark, err = s.folder.drawMark()
	}
	if err == nil {
		l.receipt, err = s.folder.openReceipt()
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	l.receipt.isDurable.Store(s.options.Irreplaceable)
	return l, nil
}

func (l *logDB) close() error { return errors.Join(l.db.Close(), l.receipt.close()) }

func (l *logDB) vote() (wire.Vote, error) {
	vote, err := readRecord(l.db, voteKey, codec.ParseVote)
	if vote == nil {
		return wire.Vote{}, err
	}
	return *vote, err
}

func (l *logDB) generation() (uint64, error) {
	return readRecord(l.db, generationKey, func(b []byte) (uint64, error) { return strconv.ParseUint(string(b), 10, 64) })
}

func (l *logDB) has(key []byte) (bool, error) {
	return readRecord(l.db, key, func([]byte) (bool, error) { return true, nil })
}

func (l *logDB) write(fill func(*pebble.Batch) error) error {
	return l.link(l.note, fill, func(batch *pebble.Batch, number uint64) error { return l.receipt.commit(l.db, batch, number) })
}

// save also notes the checkpoint that a start should redo, unless that is nil: see redoKey.
func (l *logDB) save(saves []*machine.Save, unsynced *wire.Checkpoint) error {
	return l.write(func(batch *pebble.Batch) (err error) {
		size := 0
		for _, save := range saves {
			if save.Vote != nil {
				err = errors.Join(err, batch.Set(voteKey, codec.AppendVote(nil, save.Vote), nil))
			}
			if save.History != nil {
				err = errors.Join(err, batch.Set(historyKey, nil, nil), batch.Delete(lossKey, nil))
			}
			if save.Findings != nil {
				err = errors.Join(err, batch.Set(findingsKey, nil, nil))
			}
			for i := range save.Entries {
				e := &save.Entries[i]
				if n := len(l.run); n > 0 && (size >= runBytes || e.Slot != l.run[n-1].Slot+1) {
					err, size = errors.Join(err, l.endRun(batch)), 0
				}
				l.run, size = append(l.run, *e), size+e.Size()
			}
		}
		err = errors.Join(err, l.endRun(batch))
		if unsynced != nil && unsynced != l.noted && batch.Count() > 0 {
			l.noted = unsynced
			err = errors.Join(err, batch.Set(redoKey, codec.AppendCheckpoint(nil, unsynced), nil))
		}
		return err
	})
}

// endRun writes the entries that save has gathered, in place of what their slots held.
func (l *logDB) endRun(batch *pebble.Batch) (err error) {
	if len(l.run) == 0 {
		return nil
	}
	first, last := l.run[0].Slot, l.run[len(l.run)-1].Slot
	if first <= l.highest {
		var more bool
		if more, err = l.cut(batch, first, last); !more {
			l.highest = last
		}
	}
	err = errors.Join(err, l.put(batch, l.run))
	clear(l.run)
	l.run, l.highest = l.run[:0], max(l.highest, last)
	return err
}

func (l *logDB) put(batch *pebble.Batch, run []wire.Entry) error {
	if len(run) == 0 {
		return nil
	}
	var set *pebble.DeferredBatchOp
	codec.PutEntries(run, func(size int) []byte {
		key := entryKey(run[len(run)-1].Slot)
		set = batch.SetDeferred(len(key), size)
		copy(set.Key, key)
		return set.Value
	})
	return set.Finish()
}

// cut removes the slots from first through last, and keeps the rest of their runs. It
// reports whether the log goes on beyond them.
func (l *logDB) cut(batch *pebble.Batch, first, last wire.Slot) (more bool, err error) {
	var runs [][]wire.Entry
	err = scanRuns(batch, first, func(run []wire.Entry) bool {
		if run[0].Slot <= last {
			runs = append(runs, run)
		}
		more = run[len(run)-1].Slot > last
		return !more
	})
	for _, run := range runs {
		from, to := run[0].Slot, run[len(run)-1].Slot
		err = errors.Join(err, batch.Delete(entryKey(to), nil),
			l.put(batch, run[:max(first, from)-from]), l.put(batch, run[min(last, to)+1-from:]))
	}
	return more, err
}

// drop removes all slots through the given one.
func (l *logDB) drop(batch *pebble.Batch, through wire.Slot) error {
	_, err := l.cut(batch, through, through)
	return errors.Join(err, batch.DeleteRange(entryKey(0), entryKey(through+1), nil))
}

// adopt makes a staged snapshot the state.
func (l *logDB) adopt(generation uint64, slot wire.Slot) error {
	return l.write(func(batch *pebble.Batch) error {
		return errors.Join(batch.Set(generationKey, strconv.AppendUint(nil, generation, 10), nil), l.drop(batch, slot))
	})
}

// forget drops the entries through a slot.
func (l *logDB) forget(through wire.Slot) error {
	return l.write(func(batch *pebble.Batch) error { return l.drop(batch, through) })
}

// noteLoss is forget for a log that has lost its end. Later batches will hide that loss, so it leaves a note.
func (l *logDB) noteLoss(through wire.Slot) error {
	return l.write(func(batch *pebble.Batch) error {
		return errors.Join(batch.Set(lossKey, nil, nil), l.drop(batch, through))
	})
}

// scanRuns visits the runs that end at or after a slot, until visit returns false.
func scanRuns(r pebble.Reader, from wire.Slot, visit func(run []wire.Entry) bool) error {
	var malformed error
	err := scan(r, entryKey(from), entriesEnd, func(key, value []byte) bool {
		last, _ := slotIn(key)
		run, err := codec.ParseEntries(value)
		if err != nil || !endsAt(run, last) {
			malformed = errors.Join(fmt.Errorf("%w before slot %d of the log", errMalformed, last+1), err)
		}
		return malformed == nil && visit(run)
	})
	return errors.Join(err, malformed)
}

func endsAt(run []wire.Entry, last wire.Slot) bool {
	for i := range run {
		if run[i].Slot+wire.Slot(len(run)-1-i) != last {
			return false
		}
	}
	return len(run) > 0
}

// read returns consecutive entries from a slot on, up to about limit bytes. If
// it stopped at a missing slot with entries beyond, it says so.
func (l *logDB) read(from wire.Slot, limit int) (entries []wire.Entry, gap bool, err error) {
	err = scanRuns(l.db, from, func(run []wire.Entry) bool {
		next := from + wire.Slot(len(entries))
		if gap = run[0].Slot > next; gap {
			return false
		}
		for _, e := range run[next-run[0].Slot:] {
			entries = append(entries, e)
			if limit -= e.Size(); limit <= 0 {
				return false
			}
		}
		return true
	})
	return entries, gap, err
}

// tail returns the whole log from a slot on.
func (l *logDB) tail(from wire.Slot) ([]wire.Entry, error) {
	entries, gap, err := l.read(from, math.MaxInt)
	if gap {
		return nil, fmt.Errorf("the log lacks slot %d", from+wire.Slot(len(entries)))
	}
	return entries, err
}

// Entries implements machine.Archive.
func (s *Store) Entries(from wire.Slot, limit int) []wire.Entry {
	entries, _, err := s.log.read(from, limit)
	s.must(err)
	if len(entries) > 0 {
		s.offers.noteRead(from)
	}
	return entries
}

// trim drops the oldest entries, none beyond through, until about keep bytes are
// left. It lets an eighth more gather first, because each cut costs a sync.
func (l *logDB) trim(through wire.Slot, keep int64) error {
	files, err := l.extents()
	total := files.sizeAfter(0)
	if err != nil || total <= keep+keep/8 {
		return err
	}
	last := wire.Slot(sort.Search(int(through), func(slot int) bool { return files.sizeAfter(wire.Slot(slot)) <= keep }))
	if total-files.sizeAfter(last) < keep/8 {
		return nil
	}
	// Excising drops whole files. A range deletion would have them rewritten.
	return l.db.Excise(context.Background(), pebble.KeyRange{Start: entryKey(0), End: entryKey(last + 1)})
}

// An extent is a file of the log. Its entries are taken to be of one size.
// Pebble's EstimateDiskUsage would be more exact, but races with compactions.
type extent struct {
	first, last wire.Slot
	size        uint64
}

type extents []extent

func (all extents) sizeAfter(slot wire.Slot) (size int64) {
	for _, e := range all {
		if e.last > slot {
			size += int64(float64(e.size) * min(1, float64(e.last-slot)/float64(e.last-e.first+1)))
		}
	}
	return size
}

func (l *logDB) extents() (all extents, err error) {
	levels, err := l.db.SSTables()
	if err != nil {
		return nil, err
	}
	it, err := l.db.NewIter(&pebble.IterOptions{UpperBound: entriesEnd})
	if err != nil {
		return nil, err
	}
	for _, file := range slices.Concat(levels...) {
		first, ok := slotIn(file.Smallest.UserKey)
		last, exact := slotIn(file.Largest.UserKey)
		if !exact && it.Last() { // the file ends with the vote
			last, _ = slotIn(it.Key())
		}
		if ok && first <= last {
			all = append(all, extent{first, last, file.Size})
		}
	}
	return all, it.Close()
}
