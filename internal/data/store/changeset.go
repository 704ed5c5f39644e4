package store

import (
	"bytes"
	"encoding/binary"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	changeHeader = 8

	// Besides its key and value, a change takes up this much of a set. One to Data needs room to be sorted.
	// A record takes as much on the heap, and so does the table's note of a deleted key.
	keyOverhead      = changeHeader + 2*refSize
	recordOverhead   = changeHeader + 96
	deletionOverhead = keyOverhead + 96

	// maxRanges bounds the ranges that one set drops, as each scan of records goes through them.
	maxRanges = 256
)

// A changeSet holds the mutations of consecutive saves, until they go to the disk together.
//
// It copies them into one block of memory that the garbage collector does not see. Each is
//
//	+-------------+------------------------------------------+-------+-----+-------+
//	| key size:32 | value size plus one, or 0 to delete it:32 | space | key | value |
//	+-------------+------------------------------------------+-------+-----+-------+
//
// Nobody reads the changes to Data here, since the table has them. So they stay unsorted until the
// set is written, and are then sorted in the rest of the block. Records are in no table, and scans
// must see them, so they are kept in order all along.
type changeSet struct {
	room    []byte // all of the block; scans may use it at any time
	block   []byte // its length is what the changes take
	size    int    // with their overheads; never more than the block's capacity
	keys    int    // how many changes are to Data
	ranges  int
	records layer

	checkpoint *wire.Checkpoint // of the last save
	logBatches uint64           // see stateDB.chain

	garbage      garbage
	mayFreeSpace bool
	readers      sync.RWMutex // shared by the scans that see records
}

func newChangeSet(block []byte) *changeSet {
	set := &changeSet{room: block[:cap(block)], block: block[:0]}
	set.records.set = set
	return set
}

// A load is what a save would add to a set.
type load struct {
	size, changes, ranges int
	clearsData            bool
}

func loadOf(save *machine.Save) (l load) {
	l.changes = len(save.Mutations)
	for i := range save.Mutations {
		m := &save.Mutations[i]
		l.size += 1 + len(m.Key) + len(m.Value)
		switch {
		case m.Ranged && m.Space == machine.Data:
			l.clearsData = true
		case m.Ranged:
			l.ranges++
		case m.Space != machine.Data:
			l.size += recordOverhead
		case m.Value == nil:
			l.size += deletionOverhead + len(m.Key)
		default:
			l.size += keyOverhead
		}
	}
	return l
}

// fitsIn reports whether an empty set of some capacity could take the load.
func (l load) fitsIn(capacity int) bool {
	return !l.clearsData && l.size <= capacity && l.ranges <= maxRanges
}

func (s *changeSet) hasRoomFor(l load) bool {
	l.size += s.size
	l.ranges += s.ranges
	return l.fitsIn(cap(s.block))
}

// add takes a save that the set has room for.
func (s *changeSet) add(save *machine.Save, l load, logBatches uint64) {
	var records run
	for i := range save.Mutations {
		switch m := &save.Mutations[i]; {
		case m.Ranged:
			if lower, upper := bounds(m.Space, m.Key, m.End); bytes.Compare(lower, upper) < 0 {
				s.records.add(records)
				records = run{dropped: []pebble.KeyRange{{Start: lower, End: upper}}}
			}
		case m.Space == machine.Data:
			s.copyIn(m)
			s.keys++
		default:
			records.places = append(records.places, placeOf(s.room, s.copyIn(m)))
		}
	}
	s.records.add(records)
	s.size += l.size
	s.ranges += l.ranges
	s.checkpoint = save.Checkpoint
	s.logBatches = logBatches
	s.garbage.note(save)
	s.mayFreeSpace = s.mayFreeSpace || mayFreeSpace(save)
}

// copyIn returns where in the block the change begins.
func (s *changeSet) copyIn(m *machine.Mutation) (at uint32) {
	valueSize := 0
	if m.Value != nil {
		valueSize = len(m.Value) + 1
	}
	block := binary.LittleEndian.AppendUint32(s.block, uint32(1+len(m.Key)))
	block = binary.LittleEndian.AppendUint32(block, uint32(valueSize))
	block = appendStateKey(block, m.Space, m.Key)
	at = uint32(len(s.block))
	s.block = append(block, m.Value...)
	return at
}

// A change gives a key of the state's database a value. A nil one deletes.
type change struct{ key, value []byte }

func changeAt(block []byte, at uint32) (c change) {
	c.key = keyAt(block, at)
	if size := binary.LittleEndian.Uint32(block[at+4:]); size > 0 {
		c.value = block[int(at)+changeHeader+len(c.key):][:size-1]
	}
	return c
}

func keyAt(block []byte, at uint32) []byte {
	return block[at+changeHeader:][:binary.LittleEndian.Uint32(block[at:])]
}

// A changeWriter takes a set in key order. A change outlasts any range that covers it.
type changeWriter interface {
	put(change) error
	drop(pebble.KeyRange) error
}

// writeTo passes on each key's last change. Nothing may be added afterwards.
func (s *changeSet) writeTo(w changeWriter) error {
	if err := s.writeKeys(w); err != nil {
		return err
	}
	return s.records.writeTo(w)
}

func (s *changeSet) writeKeys(w changeWriter) error {
	refs := s.sortKeys()
	for i, r := range refs {
		if ahead := i + lookAhead; ahead < len(refs) && !refs[ahead].replaced {
			fetchChange(s.block, refs[ahead], usualChange)
		}
		if r.replaced {
			continue
		}
		if err := w.put(changeAt(s.block, r.at)); err != nil {
			return err
		}
	}
	return nil
}

func (s *changeSet) sortKeys() []ref {
	if s.keys == 0 {
		return nil
	}
	end := s.block[cap(s.block)-2*s.keys*refSize : cap(s.block)]
	room := unsafe.Slice((*ref)(unsafe.Pointer(&end[0])), 2*s.keys)
	refs := room[:0:s.keys]
	for at := 0; at < len(s.block); {
		c := changeAt(s.block, uint32(at))
		if machine.Space(c.key[0]) == machine.Data {
			refs = append(refs, ref{at: uint32(at)})
		}
		at += changeHeader + len(c.key) + len(c.value)
	}
	sortRefs(s.block, refs, room[s.keys:], 1)
	return refs
}
