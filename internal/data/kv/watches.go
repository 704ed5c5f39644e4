package kv

import (
	"container/list"
	"encoding/binary"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// MaxWatchBytes is the size of each user's account for watches, over the whole cluster.
	MaxWatchBytes = 8 << 20

	// A WATCH is charged the bytes of its keys, and these for the structures that hold them.
	// They decide results, so new values need a new form of command.
	watchCost      = 256
	watchedKeyCost = 128
)

// A watchTable holds the keys that connections watch, and knows when each last changed.
//
// Keys have no versions. Instead WATCH is a command in the log, and from its slot on, every
// write to one of its keys leaves its own slot here. EXEC goes ahead if none of those is later
// than the WATCH. So a key that is created and deleted again is noticed. Keys are kept whole,
// and not by a hash, because a client can make two keys with the same hash.
//
// The WATCHes that lead up to one EXEC form a list. The list is released by that EXEC, by an
// UNWATCH, or, if its node has died, when the horizon of the tokens passes its first WATCH.
// Until then it is charged to its user's account. A WATCH that would overdraw the account fails.
//
// Every node must agree on that, although commands on different keys run in different orders:
//
//   - Order takes and releases lists, and keeps the accounts.
//   - Run only notes that a key has changed, or looks whether it has. An EXEC is tied to
//     the keys of its list, so it runs in log order with the writes to them.
//   - Settle saves all this, and frees a released list, which no command can need by then.
//
// The records on disk are
//
//	recordWatchList | slot:64  ->  list:64 | owner:64 | (size | key)…   for each WATCH held
//	recordSource    | slot:64  ->  a source: see heirs.go               for each of those that has a label
//	recordWatchEnds | slot:64  ->  deadline:64…                         for each of those that has deadlines
//	recordChanged   | key      ->  slot:64                              for each such key that has changed
//	recordFlushed   | 0:64     ->  slot:64                              for the last FLUSHALL
type watchTable struct {
	lists    map[uint64]*heldList
	byAge    list.List // of *heldList, oldest first
	accounts map[Owner]int
	families *families

	keys    map[string]*watchedKey
	flushed wire.Slot
}

type heldList struct {
	id      uint64
	watches []*heldWatch // in log order, and never empty
	keys    int          // in all of those
	place   *list.Element

	memberships []membership
}

// A heldWatch is one WATCH command.
type heldWatch struct {
	slot   wire.Slot
	owner  Owner
	source WatchSource
	cost   int
	keys   []*watchedKey
	date   int64 // zero after a restart, so no result may depend on it

	// deadlines has that of each key as of the WATCH, or is nil if none had one. So no later command need read the keys.
	deadlines      []int64
	savesDeadlines bool // those of its spread keys
}

type watchedKey struct {
	key     string
	changed wire.Slot // of the last write that has run

	// holders counts the WATCHes that are ordered and not yet freed, and savedHolders those of
	// them that are settled. Only the second is the same on every node, so it decides what is saved.
	holders      int
	savedHolders int
	changeSaved  bool

	// The last heirs that have named the key, and that have watched it. They are scratch for judgeHeir.
	namedBy, watchedBy number
}

func loadWatchTable(state machine.Scanner, kin *families) *watchTable {
	t := &watchTable{lists: map[uint64]*heldList{}, accounts: map[Owner]int{}, keys: map[string]*watchedKey{}, families: kin}
	kin.clear()
	sources, deadlines := loadSources(state), loadWatchedDeadlines(state)
	scanRecords(state, recordWatchList, 0, func(slot uint64, value []byte) bool {
		id := binary.BigEndian.Uint64(value)
		owner := Owner(binary.BigEndian.Uint64(value[8:]))
		var keys [][]byte
		for rest := value[16:]; len(rest) > 0; {
			var key []byte
			key, rest, _ = cutField(rest)
			keys = append(keys, key)
		}
		w := t.hold(id, owner, sources[slot], wire.Slot(slot), keys)
		w.deadlines, w.savesDeadlines = deadlines[slot]
		for _, k := range w.keys {
			k.savedHolders++
		}
		return true
	})
	state.Scan(machine.Records, []byte{recordChanged}, []byte{recordChanged + 1}, func(key, value []byte) bool {
		k := t.keys[string(key[1:])]
		k.changed = wire.Slot(binary.BigEndian.Uint64(value))
		k.changeSaved = true
		return true
	})
	scanRecords(state, recordFlushed, 0, func(_ uint64, value []byte) bool {
		t.flushed = wire.Slot(binary.BigEndian.Uint64(value))
		return false
	})
	return t
}

func costOfWatch(keys [][]byte) int {
	cost := watchCost
	for _, key := range keys {
		cost += watchedKeyCost + len(key)
	}
	return cost
}

// hasRoom reports whether the owner's account can pay for a WATCH of the keys.
func (t *watchTable) hasRoom(owner Owner, keys [][]byte) bool {
	return t.accounts[owner]+costOfWatch(keys) <= MaxWatchBytes
}

// hold adds a WATCH to a list. It is for Order.
func (t *watchTable) hold(id uint64, owner Owner, source WatchSource, slot wire.Slot, keys [][]byte) *heldWatch {
	w := &heldWatch{slot: slot, owner: owner, source: source, cost: costOfWatch(keys), keys: make([]*watchedKey, len(keys))}
	t.accounts[owner] += w.cost
	for i, key := range keys {
		k := t.keys[string(key)]
		if k == nil {
			k = &watchedKey{key: string(key)}
			t.keys[k.key] = k
		}
		k.holders++
		w.keys[i] = k
	}
	l := t.lists[id]
	if l == nil {
		l = &heldList{id: id}
		l.place = t.byAge.PushBack(l)
		t.lists[id] = l
	}
	l.watches = append(l.watches, w)
	l.keys += len(keys)
	t.families.note(l, w)
	return w
}

// held returns a list's WATCHes, or nil.
func (t *watchTable) held(id uint64) []*heldWatch {
	if l := t.lists[id]; l != nil {
		return l.watches
	}
	return nil
}

// release ends a list, and returns its WATCHes, if it is held. The caller must pass them to free when it settles.
func (t *watchTable) release(id uint64) []*heldWatch {
	l := t.lists[id]
	if l == nil {
		return nil
	}
	delete(t.lists, id)
	t.byAge.Remove(l.place)
	t.families.forget(l)
	for _, w := range l.watches {
		t.accounts[w.owner] -= w.cost
	}
	return l.watches
}

// expire releases the lists that began at or before the horizon.
func (t *watchTable) expire(horizon wire.Slot) (released []*heldWatch) {
	for t.hasExpired(horizon) {
		released = append(released, t.release(t.oldest().id)...)
	}
	return released
}

func (t *watchTable) hasExpired(horizon wire.Slot) bool {
	return t.byAge.Len() > 0 && t.oldest().watches[0].slot <= horizon
}

func (t *watchTable) oldest() *heldList { return t.byAge.Front().Value.(*heldList) }

// noteChange is for the Run of every write.
func (t *watchTable) noteChange(key []byte, slot wire.Slot) {
	if k := t.keys[string(key)]; k != nil {
		k.changed = slot
	}
}

// noteFlush is for the Run of a FLUSHALL, and appends what that must save.
func (t *watchTable) noteFlush(changes []machine.Mutation, slot wire.Slot) []machine.Mutation {
	t.flushed = slot
	return append(changes, slotRecord(appendNumber(nil, recordFlushed, 0), slot))
}

// unchanged reports whether the WATCHes name so many keys, and none has changed since.
// A list that expired and was begun again has too few.
func (t *watchTable) unchanged(watches []*heldWatch, keys int) bool {
	if len(watches) == 0 || t.flushed > watches[0].slot {
		return false
	}
	held := 0
	for _, w := range watches {
		held += len(w.keys)
	}
	if held != keys {
		return false
	}
	for _, w := range watches {
		for _, k := range w.keys {
			if k.changed > w.slot {
				return false
			}
		}
	}
	return true
}

// save is for the Settle of a WATCH.
func (w *heldWatch) save(changes []machine.Mutation, id uint64) []machine.Mutation {
	value := binary.BigEndian.AppendUint64(nil, id)
	value = binary.BigEndian.AppendUint64(value, uint64(w.owner))
	for _, k := range w.keys {
		k.savedHolders++
		value = appendField(value, k.key)
	}
	changes = w.saveSource(changes, w.source.record())
	return append(changes, machine.Mutation{Space: machine.Records, Key: w.recordKey(), Value: value})
}

// saveChange is for the Settle of every write.
func (t *watchTable) saveChange(changes []machine.Mutation, key []byte, slot wire.Slot) []machine.Mutation {
	k := t.keys[string(key)]
	if k == nil || k.savedHolders == 0 {
		return changes
	}
	k.changeSaved = true
	return append(changes, slotRecord(k.recordKey(), slot))
}

// free is for the Settle of the command that released the WATCHes.
func (t *watchTable) free(changes []machine.Mutation, watches []*heldWatch) []machine.Mutation {
	for _, w := range watches {
		changes = append(w.saveSource(changes, nil), machine.Mutation{Space: machine.Records, Key: w.recordKey()})
		if w.savesDeadlines {
			changes = append(changes, w.deadlinesRecord(nil))
		}
		for _, k := range w.keys {
			k.savedHolders--
			if k.savedHolders == 0 && k.changeSaved {
				k.changeSaved = false
				changes = append(changes, machine.Mutation{Space: machine.Records, Key: k.recordKey()})
			}
			k.holders--
			if k.holders == 0 {
				delete(t.keys, k.key)
			}
		}
	}
	return changes
}

func (w *heldWatch) recordKey() []byte  { return appendNumber(nil, recordWatchList, uint64(w.slot)) }
func (k *watchedKey) recordKey() []byte { return append([]byte{recordChanged}, k.key...) }

func slotRecord(key []byte, slot wire.Slot) machine.Mutation {
	return machine.Mutation{Space: machine.Records, Key: key, Value: binary.BigEndian.AppendUint64(nil, uint64(slot))}
}
