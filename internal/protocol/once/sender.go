package once

import (
	"crypto/rand"
	"strconv"
	"sync"
)

// PrefixWords is how many words [Number.AppendPrefix] adds to a command.
const PrefixWords = 8

// BelowFloor begins the reply to a write whose number is below its session's floor.
const BelowFloor = "UNKNOWN too old for its session"

// Forfeited begins the reply to "ONCE token … FORFEIT" if no write had used that token. Every later copy gets it too.
// It is short enough to be left whole if there is no room to keep the rest.
const Forfeited = "ERR forfeited"

// A Sender numbers a client's writes. It is the client's side of rule R27.
//
// A token must be kept for its whole lifetime, since nodes cannot tell when its client has
// the reply. A session tells them. Each write states the session, its own number, and a floor: the
// lowest number that the client is still waiting for.
//
//	ONCE session TICK tick SEQ number FLOOR floor command…
//
// Nodes keep the replies from the highest floor on, and let no write below it take effect. So they keep
// about a round trip's worth of replies. A write that stays unanswered holds the floor down, so nothing
// that may wait for long should have a number.
//
// Any goroutine may use a Sender and its numbers.
type Sender struct {
	newName func() string

	mu         sync.Mutex
	session    *session // nil until the next write
	logChanges uint64
}

type session struct {
	sender *Sender
	name   string

	// These are under the sender's lock.
	floor    uint64
	released []bool // for each number from the floor on that has been given out
}

// RandomName returns a name that no other session has.
func RandomName() string { return rand.Text()[:18] }

// NewSender returns a sender whose sessions get their names from newName, which must never repeat one.
func NewSender(newName func() string) *Sender { return &Sender{newName: newName} }

// A Number is one write's place in its session. Every copy of the write states the same.
// The zero Number belongs to no session, and to end it does nothing.
type Number struct {
	session    *session
	Seq, Floor uint64
}

// Next returns the number for a new write. It must end in Release or Abandon.
func (s *Sender) Next() Number { return s.NextFor(0) }

// NextFor is Next for a client whose log has changed so many times. Each log gets new sessions.
func (s *Sender) NextFor(logChanges uint64) Number {
	s.mu.Lock()
	defer s.mu.Unlock()
	if logChanges > s.logChanges {
		s.logChanges = logChanges
		s.session = nil
	}
	if s.session == nil {
		s.session = &session{sender: s, name: s.newName(), floor: 1}
	}
	current := s.session
	n := Number{session: current, Seq: current.floor + uint64(len(current.released)), Floor: current.floor}
	current.released = append(current.released, false)
	return n
}

// Session returns the name of the number's session.
func (n Number) Session() string { return n.session.name }

// Release says that the write needs no answer any more. If it has not run yet, it may never.
func (n Number) Release() {
	s := n.session
	if s == nil {
		return
	}
	s.sender.mu.Lock()
	defer s.sender.mu.Unlock()
	if n.Seq < s.floor {
		return
	}
	s.released[n.Seq-s.floor] = true
	passed := 0
	for passed < len(s.released) && s.released[passed] {
		passed++
	}
	s.floor += uint64(passed)
	if passed == len(s.released) {
		s.released = s.released[:0] // so that one write after another allocates nothing
	} else {
		s.released = s.released[passed:]
	}
}

// Abandon gives later writes a new session. Unless the number is released too, its own
// session's floor never passes it, and so its write stays free to run.
func (n Number) Abandon() {
	if n.session == nil {
		return
	}
	s := n.session.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.session == n.session {
		s.session = nil
	}
}

// AppendPrefix appends the words that go before the command, as bulk strings of the Redis protocol.
func (n Number) AppendPrefix(dst []byte, tick Tick) []byte {
	return n.AppendPrefixAs(dst, n.session.name, tick)
}

// AppendPrefixAs gives the session another name. To the nodes that is a session apart, with some of the numbers.
func (n Number) AppendPrefixAs(dst []byte, name string, tick Tick) []byte {
	dst = append(dst, "$4\r\nONCE\r\n"...)
	dst = appendWord(dst, name)
	dst = appendNumber(append(dst, "$4\r\nTICK\r\n"...), uint64(tick))
	dst = appendNumber(append(dst, "$3\r\nSEQ\r\n"...), n.Seq)
	return appendNumber(append(dst, "$5\r\nFLOOR\r\n"...), n.Floor)
}

// AppendToken appends what tells one ONCE write from all others, given the words of its prefix.
func AppendToken(dst []byte, prefix [][]byte) []byte {
	dst = append(dst, prefix[1]...)
	if len(prefix) == PrefixWords {
		dst = append(append(dst, ':'), prefix[5]...)
	}
	return dst
}

func appendNumber(dst []byte, n uint64) []byte {
	var digits [20]byte
	return appendWord(dst, strconv.AppendUint(digits[:0], n, 10))
}

func appendWord[T string | []byte](dst []byte, word T) []byte {
	dst = strconv.AppendInt(append(dst, '$'), int64(len(word)), 10)
	return append(append(append(dst, "\r\n"...), word...), "\r\n"...)
}
