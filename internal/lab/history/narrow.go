package history

import (
	"cmp"
	"slices"
	"sort"
)

// A narrower works out from the log what must come before what, ahead of a
// search that has proved hard.
//
// The log gives each key's versions in order. A read of a unique value names its
// version, but a read of "absent" fits many, and so does one of several equal
// DELs. During a stall the search can guess wrong among those and find out only
// hundreds of moves later. So rule out the versions that are known to come too
// early or too late, order each move between the first and the last that remain,
// and repeat while that shows anything new.
type narrower struct {
	*search
	versions [][]version // by slot; the first is the absent key
	byReturn []*move     // the moves that are not optional

	// Worked out afresh in each round. An empty set marks one under way.
	ancestors  []moveSet // by move: itself and all that must come before it
	returned   []moveSet // returned[i] is the union of ancestors over byReturn[:i+1]
	impossible bool
}

type version struct {
	value  string
	writer *move // nil if unknown
}

type moveSet []uint64

func (s moveSet) has(m *move) bool { return s[m.id/64]>>(m.id%64)&1 == 1 }
func (s moveSet) add(m *move)      { s[m.id/64] |= 1 << (m.id % 64) }

func (s moveSet) addAll(other moveSet) {
	for i, word := range other {
		s[i] |= word
	}
}

func (s *search) emptySet() moveSet { return make(moveSet, len(s.moves)/64+1) }

// narrow adds to the moves' before and after. It returns false if it finds that
// there is no linearization.
func (s *search) narrow() bool {
	n := &narrower{search: s, versions: make([][]version, s.keys)}
	for slot := range n.versions {
		n.versions[slot] = []version{{value: absent}}
	}
	for _, m := range s.self {
		if m.left != nil && m.turns == nil {
			return true // There is no log.
		}
		n.noteVersions(m)
		if !m.optional() {
			n.byReturn = append(n.byReturn, m)
		}
	}
	slices.SortStableFunc(n.byReturn, func(a, b *move) int { return cmp.Compare(a.ret, b.ret) })
	for progress := true; progress && !n.impossible; {
		progress, s.lastChance = false, map[stage][]*move{}
		n.ancestors, n.returned = make([]moveSet, len(s.moves)), make([]moveSet, len(n.byReturn))
		for _, m := range n.byReturn {
			n.ancestorsOf(m)
		}
		for _, m := range n.byReturn {
			progress = !n.impossible && n.confine(m) || progress
		}
	}
	return !n.impossible
}

func (n *narrower) noteVersions(m *move) {
	if m.left == nil {
		return
	}
	for _, t := range m.turns {
		for k, slot := range m.slots {
			for len(n.versions[slot]) <= int(t.writes[k])+1 {
				n.versions[slot] = append(n.versions[slot], version{})
			}
			v := &n.versions[slot][t.writes[k]+1]
			v.value = t.left[k]
			if len(m.turns) == 1 && !m.optional() {
				v.writer = m
			}
		}
	}
}

// once fills in a set if that has not been done, and notices a cycle.
func (n *narrower) once(set *moveSet, fill func(moveSet)) moveSet {
	if *set == nil {
		*set = moveSet{}
		filled := n.emptySet()
		fill(filled)
		*set = filled
	}
	n.impossible = n.impossible || len(*set) == 0
	return *set
}

func (n *narrower) ancestorsOf(m *move) moveSet {
	return n.once(&n.ancestors[m.id], func(set moveSet) {
		set.add(m)
		set.addAll(n.returnedAmong(sort.Search(len(n.byReturn), func(i int) bool { return n.byReturn[i].ret >= m.call })))
		for _, earlier := range m.before {
			if !earlier.optional() {
				set.addAll(n.ancestorsOf(earlier))
			}
		}
	})
}

// returnedAmong returns the ancestors of the first count moves to return.
func (n *narrower) returnedAmong(count int) moveSet {
	if count == 0 {
		return nil
	}
	return n.once(&n.returned[count-1], func(set moveSet) {
		set.addAll(n.returnedAmong(count - 1))
		set.addAll(n.ancestorsOf(n.byReturn[count-1]))
	})
}

// confine orders m among the writes to its keys, and reports whether that is news.
func (n *narrower) confine(m *move) (news bool) {
	for k, slot := range m.slots {
		versions := n.versions[slot]
		first, last := n.bounds(m, versions)
		for first <= last && !n.fits(m, k, first) {
			first++
		}
		for first <= last && !n.fits(m, k, last) {
			last--
		}
		if first > last {
			n.impossible = true
			return false
		}
		n.lastChance[stage{slot, last}] = append(n.lastChance[stage{slot, last}], m)
		if m.left != nil && first == last && versions[first+1].writer == nil {
			versions[first+1].writer, news = m, true
		}
		for _, v := range slices.Backward(versions[:first+1]) {
			if v.writer != nil {
				news = n.require(v.writer, m) || news
				break
			}
		}
		for _, v := range versions[last+1:] {
			if v.writer != nil && v.writer != m {
				news = n.require(m, v.writer) || news
				break
			}
		}
	}
	return news
}

// bounds returns the range of versions that m can have found, going by order alone.
func (n *narrower) bounds(m *move, versions []version) (first, last int) {
	for i, v := range versions {
		switch {
		case v.writer == nil:
		case v.writer == m:
			return i - 1, i - 1
		case n.ancestors[v.writer.id].has(m):
			return first, i - 1
		case n.ancestors[m.id].has(v.writer):
			first = i
		}
	}
	return first, len(versions) - 1
}

// fits reports whether m can have found its k-th key at version i.
func (n *narrower) fits(m *move, k, i int) bool {
	versions := n.versions[m.slots[k]]
	if m.left == nil {
		return m.couldSee(m.keys[k], versions[i].value)
	}
	return slices.ContainsFunc(m.turns, func(t turn) bool { return int(t.writes[k]) == i }) &&
		(versions[i+1].writer == nil || versions[i+1].writer == m)
}

func (n *narrower) require(first, second *move) (news bool) {
	if news = !n.ancestors[second.id].has(first); news {
		order(first, second)
	}
	return news
}
