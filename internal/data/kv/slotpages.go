package kv

import (
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
)

// The commands of one slot often change the same pages: a collection's head, its inner pages, the ends of a list.
// So from version.SlotPages on, the machine keeps a slot's pages to itself, and stores only the last form of each.
//
// Commands in the log look there first. No other reader needs to: the slot has marked the keys that own the pages,
// and the gate shows those only once the whole slot is applied (R20). Estimates and loads are only guesses.
type slotPages struct {
	pageSet
	free [][]byte // the buffers of forms that were replaced
}

// A pageWrite without data deletes its page.
type pageWrite struct {
	name pageName
	data []byte
}

// A pageSet is some writes, in the order of their arrival.
type pageSet struct {
	list []pageWrite

	// places finds each page among the first few writes. The others are indexed when a page is next sought.
	places  map[pageName]int
	indexed int
}

func (s *pageSet) find(name pageName) (data []byte, found bool) {
	if len(s.list) == 0 {
		return nil, false
	}
	s.index()
	i, found := s.places[name]
	return s.list[i].data, found
}

func (s *pageSet) index() {
	if s.places == nil {
		s.places = map[pageName]int{}
	}
	for ; s.indexed < len(s.list); s.indexed++ {
		s.places[s.list[s.indexed].name] = s.indexed
	}
}

// put takes the place of an indexed write to the same page, and returns the data of that.
func (s *pageSet) put(write pageWrite) (replaced []byte) {
	if i, found := s.places[write.name]; found {
		replaced, s.list[i] = s.list[i].data, write
	} else {
		s.list = append(s.list, write)
	}
	return replaced
}

func (s *pageSet) clear() {
	const kept = 1024
	if len(s.list) > kept {
		*s = pageSet{}
	}
	clear(s.list)
	clear(s.places)
	s.list, s.indexed = s.list[:0], 0
}

// pageBuffer returns an empty buffer that lasts until the slot is saved. Most have room to grow, and so can serve again.
func (m *Machine) pageBuffer(size int) []byte {
	const step, tried = 128, 8
	free := m.slotPages.free
	for i := len(free) - 1; i >= max(len(free)-tried, 0); i-- {
		if buffer := free[i]; size <= cap(buffer) && cap(buffer) <= 2*(size+step) {
			free[i] = free[len(free)-1]
			m.slotPages.free = free[:len(free)-1]
			return buffer[:0]
		}
	}
	return m.spare.take((size + step - 1) / step * step)
}

// takePages is for the writes of a command that takes effect. It appends the changes that are not put off.
func (m *Machine) takePages(changes []machine.Mutation, writes []pageWrite) []machine.Mutation {
	if !m.batch.isShared || m.Level() < version.SlotPages {
		return m.storePages(changes, writes)
	}
	held := &m.slotPages
	for _, write := range writes {
		held.index()
		if replaced := held.put(write); replaced != nil {
			held.free = append(held.free, replaced)
		}
	}
	return changes
}

// storeSlotPages ends a slot.
func (m *Machine) storeSlotPages(changes []machine.Mutation) []machine.Mutation {
	if len(m.slotPages.list) > 0 {
		changes = m.storePages(changes, m.slotPages.list)
		m.slotPages.drop()
	}
	return changes
}

func (m *Machine) storePages(changes []machine.Mutation, writes []pageWrite) []machine.Mutation {
	for _, write := range writes {
		key := write.name.appendKey(m.spare.take(pageKeySize))
		m.state.Put(m.batch.slot, key, gate.Hash(key), write.data)
		changes = appendData(changes, key, write.data)
	}
	return changes
}

func (s *slotPages) drop() {
	s.clear()
	clear(s.free[:cap(s.free)])
	s.free = s.free[:0]
}
