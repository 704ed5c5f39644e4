package putback

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// unsaved has the records of an Escrow's pops until they can be read from the disk. It is each node's own affair.
type unsaved struct {
	records []unsavedRecord // oldest first
	dropped int             // from their front, ever
	bytes   int
	pruneAt int // bytes

	// Few pops are asked about, so this catches up only when one is.
	positions map[string]int // which count the dropped
	indexed   int
}

type unsavedRecord struct {
	key, value []byte
	slot       wire.Slot
}

func (r *unsavedRecord) size() int { return 128 + len(r.value) }

func (u *unsaved) add(r unsavedRecord) {
	u.records = append(u.records, r)
	u.bytes += r.size()
}

// find returns nil if a pop's record has been saved.
func (u *unsaved) find(key []byte) []byte {
	if u.positions == nil {
		u.positions, u.indexed = map[string]int{}, u.dropped
	}
	for ; u.indexed < u.dropped+len(u.records); u.indexed++ {
		u.positions[string(u.records[u.indexed-u.dropped].key)] = u.indexed
	}
	if position, found := u.positions[string(key)]; found {
		return u.records[position-u.dropped].value
	}
	return nil
}

func (u *unsaved) dropThrough(slot wire.Slot) {
	for ; len(u.records) > 0 && u.records[0].slot <= slot; u.dropped++ {
		if u.dropped >= u.indexed {
			u.positions = nil
		} else if key := u.records[0].key; u.positions[string(key)] == u.dropped {
			delete(u.positions, string(key))
		}
		u.bytes -= u.records[0].size()
		u.records[0], u.records = unsavedRecord{}, u.records[1:]
	}
}

// prune drops the records of pops that are no longer held, if there are many. A machine that replays a backup never hears what is saved.
func (u *unsaved) prune(e *Escrow) {
	const slack = 32 << 20
	if u.bytes < u.pruneAt+slack {
		return
	}
	kept := slices.DeleteFunc(u.records, func(r unsavedRecord) bool { return e.find(parseName(r.key)) == nil })
	*u = unsaved{records: kept}
	for i := range kept {
		u.bytes += kept[i].size()
	}
	u.pruneAt = 2 * u.bytes
}
