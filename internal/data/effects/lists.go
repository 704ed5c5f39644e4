package effects

import (
	"container/list"
	"fmt"
)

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
	runs   list.List // of *run
	length int

	old map[string][]byte // the elements that an edit has found among those from before the entry
}

// A run is one new element, or else some that were there before the entry.
type run struct {
	length  int
	isNew   bool
	element []byte
}

func replay(edits []edit) *sketch {
	s := &sketch{length: edits[0].length, old: map[string][]byte{}}
	if s.length > 0 {
		s.runs.PushBack(&run{length: s.length})
	}
	for _, e := range edits {
		switch e.verb {
		case verbPushFront:
			s.insert(0, e.value)
		case verbPushBack:
			s.insert(s.length, e.value)
		case verbKeep:
			s.cut(e.to, s.length)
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

// splitAt returns the run that begins at a rank, or nil at the end. It searches from the nearer end.
func (s *sketch) splitAt(rank int) *list.Element {
	if rank == s.length {
		return nil
	}
	at, start := s.runs.Front(), 0
	if rank > s.length/2 {
		for at, start = s.runs.Back(), s.length-runOf(s.runs.Back()).length; start > rank; start -= runOf(at).length {
			at = at.Prev()
		}
	}
	for ; start+runOf(at).length <= rank; at = at.Next() {
		start += runOf(at).length
	}
	if start < rank {
		s.runs.InsertBefore(&run{length: rank - start}, at)
		runOf(at).length -= rank - start
	}
	return at
}

func runOf(e *list.Element) *run { return e.Value.(*run) }

func (s *sketch) insert(rank int, element []byte) {
	added := &run{1, true, element}
	if next := s.splitAt(rank); next != nil {
		s.runs.InsertBefore(added, next)
	} else {
		s.runs.PushBack(added)
	}
	s.length++
}

func (s *sketch) cut(from, to int) {
	end := s.splitAt(to)
	for at := s.splitAt(from); at != end; {
		next := at.Next()
		s.length -= runOf(at).length
		s.runs.Remove(at)
		at = next
	}
}

// find takes an element that an edit has searched for, and its rank.
func (s *sketch) find(rank int, element []byte) {
	if !runOf(s.splitAt(rank)).isNew {
		s.old[string(element)] = element
	}
}

// survivors returns the new elements that are left, in order.
func (s *sketch) survivors() (elements [][]byte) {
	for at := s.runs.Front(); at != nil; at = at.Next() {
		if runOf(at).isNew {
			elements = append(elements, runOf(at).element)
		}
	}
	return elements
}
