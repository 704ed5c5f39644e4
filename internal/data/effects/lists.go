package effects

import "fmt"

// An element of a list has no name but its rank, and all of a list may be gigabytes. So a list's effects are its
// edits in their order. An element that came and went within the entry must keep its place in those, but gets a stand-in.

func (w *writer) changeList(k *changedKey) {
	if len(k.edits) == 0 {
		return
	}
	replayed := replay(k.edits)
	if k.beginsEmpty() {
		w.commands("RPUSH", k.key, replayed.survivors(), 1)
		return
	}
	shown := replayed.old
	for _, element := range replayed.survivors() {
		shown[string(element)] = element
	}
	show := func(element []byte) []byte {
		if _, found := shown[string(element)]; !found {
			shown[string(element)] = fmt.Appendf(nil, "perch:passing:%d:%d", w.Position, len(shown))
		}
		return shown[string(element)]
	}
	var pushed [][]byte
	for i, e := range k.edits {
		switch e.verb {
		case verbPushFront, verbPushBack:
			if pushed = append(pushed, show(e.value)); i+1 == len(k.edits) || k.edits[i+1].verb != e.verb {
				w.commands(listWords[e.verb], k.key, pushed, 1)
				pushed = pushed[:0]
			}
		case verbKeep:
			w.command("LTRIM", k.key, number(e.from), number(e.to-1))
		case verbReplace:
			w.command("LSET", k.key, number(e.from), show(e.value))
		case verbInsertBefore, verbInsertAfter:
			w.command("LINSERT", k.key, []byte(listWords[e.verb]), show(e.word), show(e.value))
		case verbTakeFirst:
			w.command("LREM", k.key, number(len(e.ranks)), show(e.word))
		case verbTakeLast:
			w.command("LREM", k.key, number(-len(e.ranks)), show(e.word))
		}
	}
}

var listWords = map[verb]string{verbPushFront: "LPUSH", verbPushBack: "RPUSH", verbInsertBefore: "BEFORE", verbInsertAfter: "AFTER"}

// A sketch is a list of which only the new elements are known.
type sketch struct {
	runs *run

	old map[string][]byte // the elements that an edit has found among those from before the entry
}

func replay(edits []edit) *sketch {
	s := &sketch{old: map[string][]byte{}}
	if length := edits[0].length; length > 0 {
		s.runs = newRun(length, false, nil)
	}
	for _, e := range edits {
		switch e.verb {
		case verbPushFront:
			s.insert(0, e.value)
		case verbPushBack:
			s.insert(s.runs.size(), e.value)
		case verbKeep:
			s.cut(e.to, s.runs.size())
			s.cut(0, e.from)
		case verbReplace:
			s.cut(e.from, e.from+1)
			s.insert(e.from, e.value)
		case verbInsertBefore:
			s.find(e.from, e.word)
			s.insert(e.from, e.value)
		case verbInsertAfter:
			s.find(e.from, e.word)
			s.insert(e.from+1, e.value)
		case verbTakeFirst, verbTakeLast:
			for _, rank := range e.ranks {
				s.find(rank, e.word)
				s.cut(rank, rank+1)
			}
		}
	}
	return s
}

func (s *sketch) insert(rank int, element []byte) {
	front, back := s.runs.split(rank)
	s.runs = join(join(front, newRun(1, true, element)), back)
}

func (s *sketch) cut(from, to int) {
	front, back := s.runs.split(to)
	front, _, _ = front.divide(from)
	s.runs = join(front, back)
}

// find takes an element that an edit has searched for, and its rank.
func (s *sketch) find(rank int, element []byte) {
	if !s.runs.at(rank).isNew {
		s.old[string(element)] = element
	}
}

// survivors returns the new elements that are left, in order.
func (s *sketch) survivors() [][]byte { return s.runs.appendNew(nil) }
