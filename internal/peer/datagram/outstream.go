package datagram

import (
	"slices"
	"time"
)

// maxUncut is how much a stream wants in hand: more than one flush sends.
const maxUncut = 512 << 10

// An outStream cuts what is written to a lane into numbered chunks, and keeps each until the
// peer has it and all before it.
type outStream struct {
	Lane

	uncut      []written
	uncutBytes int

	chunks   []chunk // from first on
	first    uint64
	barrier  uint64 // one beyond the last chunk that no later one may pass
	taken    uint64 // see laneReport
	toResend []uint64

	gauge          gauge
	unacknowledged int    // bytes, cut or not
	servedAt       uint64 // the sender's count of turns when this lane last had one
}

// A kind says which of Path's methods wrote some bytes.
type kind uint8

const (
	ordered kind = iota
	unordered
	state
)

type written struct {
	data []byte
	kind kind
}

type chunk struct {
	data    []byte
	passes  uint64
	isState bool

	sends     int
	firstSent time.Duration

	// If the peer has a packet from after this time, and lacks the chunk, then every repair
	// has failed. It is Never while the chunk waits to be sent again.
	repairedBy time.Duration
}

func (s *outStream) wants() bool { return s.uncutBytes < maxUncut && s.hasWindow() }

func (s *outStream) write(data []byte, k kind) {
	if len(data) > maxChunk {
		k = ordered
	}
	if len(data) > 0 {
		s.uncut = append(s.uncut, written{data, k})
		s.uncutBytes += len(data)
		s.unacknowledged += len(data)
	}
}

// end returns the number of the next chunk to be cut.
func (s *outStream) end() uint64 { return s.first + uint64(len(s.chunks)) }

func (s *outStream) hasWindow() bool { return s.end() < s.taken+uint64(s.Window) }

func (s *outStream) hasWork() bool {
	return len(s.toResend) > 0 || (len(s.uncut) > 0 && s.hasWindow())
}

func (s *outStream) goesBefore(other *outStream) bool {
	if s.Priority != other.Priority {
		return s.Priority < other.Priority
	}
	return s.servedAt < other.servedAt
}

func (s *outStream) chunk(sequence uint64) *chunk { return &s.chunks[sequence-s.first] }

// next returns the chunk to send, of a stream that has work. A new one is cut to the given size.
func (s *outStream) next(size int) (sequence uint64) {
	if len(s.toResend) == 0 {
		return s.cut(size)
	}
	sequence = s.toResend[0]
	s.toResend = s.toResend[1:]
	return sequence
}

func (s *outStream) cut(size int) (sequence uint64) {
	sequence = s.end()
	var c chunk
	if k := s.uncut[0].kind; k != ordered {
		c = chunk{data: s.takeFirst(maxChunk), passes: sequence - max(s.barrier, s.first), isState: k == state}
	} else {
		c = chunk{data: s.takeOrdered(size)}
		s.barrier = sequence + 1
	}
	s.chunks = append(s.chunks, c)
	return sequence
}

// takeOrdered joins writes that have queued. Each would otherwise cost a packet, and parity as large as a full one's.
func (s *outStream) takeOrdered(size int) []byte {
	data := slices.Clip(s.takeFirst(size))
	for len(data) < size && len(s.uncut) > 0 && s.uncut[0].kind == ordered {
		data = append(data, s.takeFirst(size-len(data))...)
	}
	return data
}

// takeFirst takes up to so many bytes of the oldest write.
func (s *outStream) takeFirst(size int) []byte {
	w := &s.uncut[0]
	data := w.data[:min(size, len(w.data))]
	w.data = w.data[len(data):]
	s.uncutBytes -= len(data)
	if len(w.data) == 0 {
		s.uncut = drop(s.uncut, 1)
	}
	return data
}

// drop removes the first n elements, and lets go of what they point to.
func drop[T any](queue []T, n int) []T {
	clear(queue[:n])
	if n == len(queue) {
		return queue[:0]
	}
	return queue[n:]
}

// isPossible reports whether a report names only chunks that have been cut.
func (s *outStream) isPossible(r *laneReport) bool { return r.end() <= s.end() }

func (r *laneReport) end() uint64 {
	if len(r.beyond) == 0 {
		return r.complete
	}
	return r.beyond[len(r.beyond)-1].end
}

// acknowledge takes a report that was made after a packet from the given time had arrived.
//
// There is no timer for resending. A chunk is sent again only when later packets are seen to
// arrive without it, so a peer that is frozen or cut off is not flooded.
func (s *outStream) acknowledge(r *laneReport, sent time.Duration) {
	s.taken = max(s.taken, r.taken)
	if r.complete > s.first {
		done := int(r.complete - s.first)
		for _, c := range s.chunks[:done] {
			s.unacknowledged -= len(c.data)
		}
		s.chunks = drop(s.chunks, done)
		s.first = r.complete
		s.toResend = slices.DeleteFunc(s.toResend, func(sequence uint64) bool { return sequence < s.first })
	}
	from := r.complete
	for _, arrived := range r.beyond {
		s.findLosses(span{from, arrived.first}, sent)
		from = arrived.end
	}
	if !r.cutShort {
		s.findLosses(span{from, s.end()}, sent)
	}
	slices.Sort(s.toResend) // The oldest holds up all the others.
}

func (s *outStream) findLosses(missing span, sent time.Duration) {
	for sequence := max(missing.first, s.first); sequence < missing.end; sequence++ {
		c := s.chunk(sequence)
		if c.repairedBy <= sent {
			c.repairedBy = Never
			s.toResend = append(s.toResend, sequence)
		} else if c.sends == 1 && c.repairedBy != Never {
			return // the rest were sent later still
		}
	}
}
