package datagram

import (
	"bytes"
	"slices"
	"sort"
)

// An inStream puts a lane's chunks back in order.
type inStream struct {
	window uint64

	ready    []byte // delivered, and not yet taken
	taken    uint64 // see laneReport
	complete uint64
	beyond   []span
	waiting  map[uint64][]byte // those of beyond that are not yet delivered
}

// add ignores a chunk that it has had, or that is beyond the window.
func (s *inStream) add(p piece) {
	if p.sequence < s.complete || p.sequence >= s.taken+s.window {
		return
	}
	if p.sequence == s.complete {
		s.ready = append(s.ready, p.data...)
		s.complete++
		s.catchUp()
		return
	}
	if !s.noteBeyond(p.sequence) {
		return
	}
	if p.sequence <= s.complete+p.passes {
		s.ready = append(s.ready, p.data...)
		return
	}
	if s.waiting == nil {
		s.waiting = map[uint64][]byte{}
	}
	s.waiting[p.sequence] = bytes.Clone(p.data)
}

// catchUp delivers the chunks that were waiting only for the one that has just come.
func (s *inStream) catchUp() {
	if len(s.beyond) == 0 || s.beyond[0].first != s.complete {
		return
	}
	for ; s.complete < s.beyond[0].end; s.complete++ {
		s.ready = append(s.ready, s.waiting[s.complete]...)
		delete(s.waiting, s.complete)
	}
	s.beyond = drop(s.beyond, 1)
}

// noteBeyond adds a chunk to the spans, and reports whether it was new.
func (s *inStream) noteBeyond(sequence uint64) bool {
	i := sort.Search(len(s.beyond), func(i int) bool { return s.beyond[i].end >= sequence })
	if i == len(s.beyond) || s.beyond[i].first > sequence+1 {
		s.beyond = slices.Insert(s.beyond, i, span{sequence, sequence + 1})
		return true
	}
	switch touched := &s.beyond[i]; sequence {
	case touched.first - 1:
		touched.first--
	case touched.end:
		touched.end++
		if i+1 < len(s.beyond) && s.beyond[i+1].first == touched.end {
			touched.end = s.beyond[i+1].end
			s.beyond = slices.Delete(s.beyond, i+1, i+2)
		}
	default:
		return false
	}
	return true
}

func (s *inStream) take(buffer []byte) []byte {
	ready := s.ready
	s.ready = buffer[:0]
	s.taken = s.complete
	return ready
}

// report has at most so many spans, and shares them with the stream.
func (s *inStream) report(spans int) laneReport {
	if len(s.ready) == 0 {
		s.taken = s.complete // the last chunks may have been delivered early
	}
	spans = min(spans, len(s.beyond))
	return laneReport{taken: s.taken, complete: s.complete, beyond: s.beyond[:spans], cutShort: spans < len(s.beyond)}
}
