package history

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/anishathalye/porcupine"
)

// A search looks for a linearization of one group of actions. Porcupine
// enumerates the orders that real time allows, and asks step about each move.
//
// Left alone, that takes time exponential in the number of concurrent
// operations, and a one-second stall makes hundreds concurrent. So step also
// turns down moves that are legal but cannot be needed: see choose, worthwhile
// and narrower.
// These only ever take orders away. A mistake in them could raise a false alarm,
// but could not pass a wrong history.
type search struct {
	moves   []move  // by call time
	self    []*move // self[i] is &moves[i]
	keys    int
	whole   bool             // moves is a whole group and not an excerpt, so turns can be counted
	budget  int              // states left; negative once the search has given up
	seers   map[cell][]*move // who saw each value, by return time
	writers map[cell][]*move // who may write each value, by call time
	// lastChance lists the moves that cannot do with any later version of a key.
	lastChance map[stage][]*move

	// Scratch space for try and choose.
	scratch []string
	open    []*move
	visit   int
}

// move is an action within one search.
type move struct {
	*action
	id    int
	slots []int // for each key, its place in state.values
	// before and after hold the moves that the pipelines and the log order
	// around this one.
	before, after []*move
	visit         int // the search's visit when choose last included this move
}

// cell is one value of one key.
type cell struct {
	slot  int
	value string
}

// stage is one key after a number of writes.
type stage struct{ slot, writes int }

// state is the data after some of the moves. Only values tells two states
// apart: the rest follows from the moves made, which Porcupine compares itself.
type state struct {
	values  []string
	hash    uint64  // of values
	writes  []int32 // how many each key has had
	made    moveSet
	owed    int // moves not yet made that are not optional
	choices []*move
}

func (s *state) has(m *move) bool { return s.made.has(m) }

// hashSeed differs between runs, which moves states among Porcupine's buckets
// and changes nothing else.
var hashSeed = maphash.MakeSeed()

// linearize judges actions, which are sorted by call time.
func linearize(actions []*action, whole bool, budget int) Verdict {
	s := newSearch(actions, whole)
	if whole {
		// Most histories need next to no second guesses, and narrowing costs more than those.
		if verdict := s.run(min(budget, len(actions))); verdict != Unfinished {
			return verdict
		}
		if !s.narrow() {
			return Violation
		}
	}
	return s.run(budget)
}

func (s *search) run(budget int) Verdict {
	s.budget = budget + len(s.moves)
	history := make([]porcupine.Operation, len(s.moves))
	for i, m := range s.self {
		history[i] = porcupine.Operation{Input: m, Call: m.call, Return: m.ret}
	}
	ok := porcupine.CheckOperations(porcupine.Model{
		Init:  func() any { return s.start() },
		Step:  func(from, m, _ any) (bool, any) { to := s.step(from.(*state), m.(*move)); return to != nil, to },
		Equal: func(a, b any) bool { return slices.Equal(a.(*state).values, b.(*state).values) },
		Hash:  func(a any) uint64 { return a.(*state).hash },
	}, history)
	switch {
	case s.budget < 0:
		return Unfinished
	case ok:
		return Linearizable
	}
	return Violation
}

func newSearch(actions []*action, whole bool) *search {
	s := &search{
		moves:   make([]move, len(actions)),
		self:    make([]*move, len(actions)),
		whole:   whole,
		seers:   map[cell][]*move{},
		writers: map[cell][]*move{},
	}
	slots := map[string]int{}
	for i, a := range actions {
		m := &s.moves[i]
		*m = move{action: a, id: i, slots: make([]int, len(a.keys))}
		s.self[i] = m
		for k, key := range a.keys {
			if _, ok := slots[key]; !ok {
				slots[key] = len(slots)
			}
			m.slots[k] = slots[key]
		}
		fileUnder(s.seers, m, a.saw)
		fileUnder(s.writers, m, a.left)
	}
	for _, seers := range s.seers {
		slices.SortStableFunc(seers, func(a, b *move) int { return cmp.Compare(a.ret, b.ret) })
	}
	s.keys = len(slots)
	s.link()
	return s
}

// fileUnder lists m under each of its keys' values.
func fileUnder(index map[cell][]*move, m *move, values []string) {
	for k, value := range values {
		c := cell{m.slots[k], value}
		index[c] = append(index[c], m)
	}
}

func order(first, second *move) {
	if first != nil {
		first.after, second.before = append(first.after, second), append(second.before, first)
	}
}

// link fills in the moves' before and after.
func (s *search) link() {
	byOp := make(map[int]*move, len(s.moves))
	var logged []*move
	for i := range s.moves {
		m := &s.moves[i]
		byOp[m.ops[0]] = m
		if m.position > 0 {
			logged = append(logged, m)
		}
	}
	for i := range s.moves {
		for _, earlier := range s.moves[i].behind {
			order(byOp[earlier.ops[0]], &s.moves[i])
		}
	}
	slices.SortFunc(logged, func(a, b *move) int { return inLogOrder(a.action, b.action) })
	last := make([]*move, s.keys)
	for _, m := range logged {
		for _, slot := range m.slots {
			order(last[slot], m)
			last[slot] = m
		}
	}
}

func (s *search) start() *state {
	st := &state{values: slices.Repeat([]string{absent}, s.keys), writes: make([]int32, s.keys), made: s.emptySet()}
	for i := range s.moves {
		if !s.moves[i].optional() {
			st.owed++
		}
	}
	st.choices = s.choose(st)
	return st
}

// step returns the state after m, or nil if m cannot or need not go now.
func (s *search) step(from *state, m *move) *state {
	if from.owed == 0 || s.budget < 0 {
		// What is left never happened, or the search is over. Either way the
		// quickest exit from Porcupine is to agree to everything.
		return from
	}
	if !slices.Contains(from.choices, m) {
		return nil
	}
	updated, ok := s.try(from, m)
	if !ok || !s.worthwhile(from, m, updated) {
		return nil
	}
	s.budget--
	to := &state{values: from.values, hash: from.hash, writes: from.writes, made: slices.Clone(from.made), owed: from.owed}
	to.made.add(m)
	if !m.optional() {
		to.owed--
	}
	if m.left == nil {
		updated = nil // A DEL that finds nothing is not counted as a write.
	}
	if updated != nil {
		to.values, to.writes = slices.Clone(from.values), slices.Clone(from.writes)
	}
	for k, value := range updated {
		slot := m.slots[k]
		to.hash ^= maphash.Comparable(hashSeed, cell{slot, to.values[slot]}) ^ maphash.Comparable(hashSeed, cell{slot, value})
		to.values[slot] = value
		to.writes[slot]++
	}
	to.choices = s.choose(to)
	return to
}

// try reports whether it is m's turn and m would get its reply, and what it
// would write.
func (s *search) try(st *state, m *move) (updated []string, ok bool) {
	if m.mismatch(st) >= 0 || m.waitsFor(st) != nil || slices.ContainsFunc(m.after, st.has) || s.takesTurns(m) && !m.onTurn(st) {
		return nil, false
	}
	s.scratch = s.scratch[:0]
	for _, slot := range m.slots {
		s.scratch = append(s.scratch, st.values[slot])
	}
	reply, updated := m.apply(s.scratch)
	return updated, m.optional() || reply == m.reply
}

// takesTurns reports whether m must wait for one of its turns in the log.
func (s *search) takesTurns(m *move) bool { return s.whole && m.turns != nil && m.left != nil }

func (m *move) onTurn(st *state) bool {
	return slices.ContainsFunc(m.turns, func(t turn) bool {
		return slices.EqualFunc(t.writes, m.slots, func(writes int32, slot int) bool { return writes == st.writes[slot] })
	})
}
