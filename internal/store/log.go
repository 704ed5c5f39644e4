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

	"github.com/perchdb/perch/internal/codec"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

const entryPrefix = 'e' // then the slot, big-endian

var (
	entriesEnd    = []byte{entryPrefix + 1}
	generationKey = []byte("generation")
	voteKey       = []byte("vote")
)

func appendEntryKey(dst []byte, slot wire.Slot) []byte {
	return binary.BigEndian.AppendUint64(append(dst, entryPrefix), uint64(slot))
}

func entryKey(slot wire.Slot) []byte { return appendEntryKey(nil, slot) }

func slotIn(key []byte) (slot wire.Slot, isEntry bool) {
	if len(key) != 9 || key[0] != entryPrefix {
		return 0, false
	}
	return wire.Slot(binary.BigEndian.Uint64(key[1:])), true
}

// A logDB holds what must be synced before a vote counts: the vote and the
// entries, one key each. It also names the generation of the state, so that
// one atomic write can adopt a snapshot and drop the entries that it covers.
type logDB struct {
	chain
	key, value []byte // save's buffers
}

func (s *Store) openLog(mustExist bool) (*logDB, error) {
	db, err := s.openPebble(logName, s.logOptions(mustExist))
	if err != nil {
		return nil, err
	}
	return &logDB{chain: chain{db: db}}, nil
}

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

func (l *logDB) save(saves []*replica.Save) error {
	return l.commit(pebble.Sync, 0, func(batch *pebble.Batch) (err error) {
		for _, save := range saves {
			if save.Vote != nil {
				err = errors.Join(err, batch.Set(voteKey, codec.AppendVote(nil, save.Vote), nil))
			}
			for i, entry := range save.Entries {
				l.key = appendEntryKey(l.key[:0], entry.Slot)
				l.value = codec.AppendEntries(l.value[:0], save.Entries[i:i+1])
				err = errors.Join(err, batch.Set(l.key, l.value, nil))
			}
		}
		return err
	})
}

// adopt makes a staged snapshot the state.
func (l *logDB) adopt(generation uint64, slot wire.Slot) error {
	return l.commit(pebble.Sync, 0, func(batch *pebble.Batch) error {
		return errors.Join(
			batch.Set(generationKey, strconv.AppendUint(nil, generation, 10), nil),
			batch.DeleteRange(entryKey(0), entryKey(slot+1), nil))
	})
}

// forget drops the entries through a slot.
func (l *logDB) forget(through wire.Slot) error {
	return l.commit(pebble.Sync, 0, func(batch *pebble.Batch) error {
		return batch.DeleteRange(entryKey(0), entryKey(through+1), nil)
	})
}

// read returns consecutive entries from a slot on, up to about limit bytes. If
// it stopped at a missing slot with entries beyond, it says so.
func (l *logDB) read(from wire.Slot, limit int) (entries []wire.Entry, gap bool, err error) {
	var malformed error
	err = scan(l.db, entryKey(from), entriesEnd, func(key, value []byte) bool {
		slot := from + wire.Slot(len(entries))
		if found, _ := slotIn(key); found != slot {
			gap = true
			return false
		}
		parsed, err := codec.ParseEntries(value)
		if err != nil || len(parsed) != 1 || parsed[0].Slot != slot {
			malformed = errors.Join(fmt.Errorf("%w in slot %d of the log", errMalformed, slot), err)
			return false
		}
		entries = append(entries, parsed[0])
		limit -= parsed[0].Size()
		return limit > 0
	})
	return entries, gap, errors.Join(err, malformed)
}

// tail returns the whole log from a slot on.
func (l *logDB) tail(from wire.Slot) ([]wire.Entry, error) {
	entries, gap, err := l.read(from, math.MaxInt)
	if gap {
		return nil, fmt.Errorf("the log lacks slot %d", from+wire.Slot(len(entries)))
	}
	return entries, err
}

// Entries implements replica.Archive.
func (s *Store) Entries(from wire.Slot, limit int) []wire.Entry {
	entries, _, err := s.log.read(from, limit)
	if s.must(err); len(entries) > 0 {
		s.offers.renew(from)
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
