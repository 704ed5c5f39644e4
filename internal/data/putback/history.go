package putback

import (
	"encoding/binary"
	"slices"
)

// MaxEvents bounds a History, at about 20 MB. When it is full, the oldest quarter is forgotten. It decides results, so it is part of the log's format.
const MaxEvents = 1 << 18

type eventKind uint8

const (
	popped  eventKind = iota // the value is its receipt
	cleared                  // a command has deleted or replaced the key as a whole, or would have if it had existed
	emptied                  // the key had a deadline, which is the value, and is gone
)

// An event is saved as
//
//	kind:8 | key's hash:64 | value:64
type event struct {
	record uint64 // zero until it is saved
	key    uint64
	value  uint64
	kind   eventKind
}

const eventSize = 1 + 8 + 8

// A History is the part of the replicated state that says whether a push may still undo its pop.
// It has the recent pops, and what has become of their keys. So a queue that was deleted stays empty.
//
// It must be used in log order. The zero value is empty.
type History struct {
	events  []event        // oldest first
	unsaved int            // at their end
	pops    map[uint64]int // for each key, how many of the events are pops

	forgotten int // events
	index     index
}

// Follows reports whether the key has a pop that might be undone.
func (h *History) Follows(key uint64) bool { return len(h.pops) > 0 && h.pops[key] > 0 }

// Popped notes a pop that has taken elements.
func (h *History) Popped(key uint64, receipt Receipt) {
	h.add(event{key: key, value: uint64(receipt), kind: popped})
}

// Cleared keeps the key's earlier pops from being undone.
func (h *History) Cleared(key uint64) { h.add(event{key: key, kind: cleared}) }

// Emptied notes the end of a key that had a deadline, whether it has expired or lost its last element.
func (h *History) Emptied(key uint64, deadline int64) {
	h.add(event{key: key, value: uint64(deadline), kind: emptied})
}

func (h *History) add(e event) {
	if e.kind == popped || h.Follows(e.key) {
		h.append(e)
		h.unsaved++
	}
}

func (h *History) append(e event) {
	h.events = append(h.events, e)
	if e.kind != popped {
		return
	}
	if h.pops == nil {
		h.pops = map[uint64]int{}
	}
	h.pops[e.key]++
}

// A Verdict is what a History says of a push.
type Verdict struct {
	MayRun   bool
	Deadline int64 // for the key, if the push creates it; or zero
	Steps    int   // how many events lie between the newest and the one that decides, with both; that sets the charge
}

// Judge lets a push run if the History has its pop, and the element would still be in its key without that pop.
func (h *History) Judge(key uint64, receipt Receipt, now int64) (v Verdict) {
	if !h.Follows(key) {
		return v
	}
	h.index.catchUp(h.events, h.forgotten)
	return h.index.judge(key, receipt, now, h.forgotten)
}

// TakeRecord returns the new events, to be saved under a number that is above all earlier ones. It is empty if there are none.
func (h *History) TakeRecord(number uint64) (record []byte) {
	if h.unsaved == 0 {
		return nil
	}
	record = make([]byte, 0, eventSize*h.unsaved)
	for i := len(h.events) - h.unsaved; i < len(h.events); i++ {
		e := &h.events[i]
		e.record = number
		record = append(record, byte(e.kind))
		record = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(record, e.key), e.value)
	}
	h.unsaved = 0
	return record
}

// Load takes the saved records in order.
func (h *History) Load(number uint64, record []byte) {
	for b := range slices.Chunk(record, eventSize) {
		h.append(event{record: number, kind: eventKind(b[0]), key: binary.BigEndian.Uint64(b[1:]), value: binary.BigEndian.Uint64(b[9:])})
	}
}

// Forget follows TakeRecord. It drops the records through a horizon, or more if the History is
// full, and returns the number of the last that must be deleted, or zero.
func (h *History) Forget(horizon uint64) (through uint64) {
	if len(h.events) > MaxEvents {
		horizon = max(horizon, h.events[len(h.events)-MaxEvents*3/4].record)
	}
	for len(h.events) > 0 && h.events[0].record <= horizon {
		e := &h.events[0]
		if e.kind == popped {
			if h.pops[e.key]--; h.pops[e.key] == 0 {
				delete(h.pops, e.key)
			}
		}
		through = e.record
		h.events = h.events[1:]
		h.forgotten++
	}
	h.index.forget(h.forgotten)
	if through != 0 && len(h.events) == 0 {
		*h = History{}
	}
	return through
}
