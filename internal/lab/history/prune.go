package history

import (
	"math/bits"
	"slices"
)

// choose returns the moves worth trying from st.
//
// A move that writes nothing and can go now is the only choice, because taking
// it early never hurts. Otherwise the choices are those that bear on the move
// that returns first; the rest can wait for it. (In the terms of model checking,
// they are a stubborn set.) This puts each write off until something needs it,
// so that writes to unrelated keys are not tried in every order.
func (s *search) choose(st *state) []*move {
	s.open = s.open[:0]
	var due *move // the first to return of the moves that are owed
scan:
	for word, made := range st.made {
		for rest := ^made; rest != 0; rest &= rest - 1 {
			id := word*64 + bits.TrailingZeros64(rest)
			if id >= len(s.moves) || due != nil && s.moves[id].call > due.ret {
				break scan
			}
			m := &s.moves[id]
			if m.left == nil && !m.shutsOut(st) {
				if _, ok := s.try(st, m); ok {
					return s.self[id : id+1]
				}
			}
			if !m.optional() && (due == nil || m.ret < due.ret) {
				due = m
			}
			s.open = append(s.open, m)
		}
	}
	if due == nil {
		return nil
	}
	s.visit++
	c := chooser{search: s, state: st, deadline: due.ret}
	c.include(due)
	return c.choices
}

type chooser struct {
	*search
	state    *state
	deadline int64 // a move called after this cannot go before the one that is due
	choices  []*move
}

// include makes m a choice if it can go, along with whatever it would get in the
// way of. If it cannot go, it includes what could unblock it.
func (c *chooser) include(m *move) {
	if m.visit == c.visit || m.call > c.deadline || c.state.has(m) {
		return
	}
	m.visit = c.visit
	if earlier := m.waitsFor(c.state); earlier != nil {
		c.include(earlier)
		return
	}
	if k := m.mismatch(c.state); k >= 0 {
		c.includeAll(c.writers[cell{m.slots[k], m.saw[k]}])
		c.includeAll(c.writers[cell{m.slots[k], ""}])
		return
	}
	_, ok := c.try(c.state, m)
	if ok {
		c.choices = append(c.choices, m)
		c.includeAll(m.before)
	}
	for _, other := range c.open {
		if (other.left != nil || ok && m.left != nil) && c.clash(m, other) {
			c.include(other)
		}
	}
}

func (c *chooser) includeAll(moves []*move) {
	for _, m := range moves {
		c.include(m)
	}
}

// clash reports whether other could go before m, on a key that they share.
func (c *chooser) clash(m, other *move) bool {
	shared := false
	for k, slot := range other.slots {
		if !slices.Contains(m.slots, slot) {
			continue
		}
		if other.saw != nil && other.saw[k] != "" && other.saw[k] != c.state.values[slot] {
			return false // Some write to this key goes before it, and the first of those clashes.
		}
		shared = true
	}
	return shared && (m.position == 0 || other.position < m.position)
}

// waitsFor returns a move that has to be made before m, or nil.
func (m *move) waitsFor(st *state) *move {
	for _, earlier := range m.before {
		if !earlier.optional() && !st.has(earlier) {
			return earlier
		}
	}
	return nil
}

// mismatch returns the index of a key that does not hold what m saw, or -1.
func (m *move) mismatch(st *state) int {
	for k, value := range m.saw {
		if value != "" && value != st.values[m.slots[k]] {
			return k
		}
	}
	return -1
}

// shutsOut reports whether making m now would rule out an optional move.
func (m *move) shutsOut(st *state) bool {
	return slices.ContainsFunc(m.before, func(earlier *move) bool { return earlier.optional() && !st.has(earlier) })
}

// worthwhile reports whether m's writes can be part of a linearization. They
// cannot if they replace a value that is still needed. An optional move that
// changes nothing might as well not happen.
func (s *search) worthwhile(st *state, m *move, updated []string) bool {
	changes := false
	for k, value := range updated {
		waiting := s.lastChance[stage{m.slots[k], int(st.writes[m.slots[k]])}]
		if m.left != nil && slices.ContainsFunc(waiting, func(other *move) bool { return other != m && !st.has(other) }) {
			return false
		}
		if old := (cell{m.slots[k], st.values[m.slots[k]]}); old.value != value {
			if s.stillNeeded(st, old, m) {
				return false
			}
			changes = true
		}
	}
	return changes || !m.optional() || s.takesTurns(m)
}

// stillNeeded reports whether, once m has replaced old, some move could no
// longer see it in time.
func (s *search) stillNeeded(st *state, old cell, m *move) bool {
	firstOpen := func(moves []*move) *move {
		for _, other := range moves {
			if other != m && !st.has(other) {
				return other
			}
		}
		return nil
	}
	seer := firstOpen(s.seers[old])
	if seer == nil {
		return false
	}
	for _, c := range []cell{old, {old.slot, ""}} {
		if writer := firstOpen(s.writers[c]); writer != nil && writer.call <= seer.ret {
			return false
		}
	}
	return true
}
