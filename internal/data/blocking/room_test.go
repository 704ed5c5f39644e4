package blocking

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

type scene struct {
	Room
	t       *testing.T
	waiters []*Waiter
}

var keys = bytes.Fields([]byte("a b a"))

func play(t *testing.T, story func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{t: t}
		story(s)
		for _, w := range s.waiters {
			s.Leave(w)
		}
		if s.Len()+len(s.lines)+len(s.named)+s.awayBytes != 0 {
			t.Errorf("%d waiters, %d lines, %d names and %d bytes are left", s.Len(), len(s.lines), len(s.named), s.awayBytes)
		}
	})
}

func (s *scene) join(count int) {
	for range count {
		s.waiters = append(s.waiters, s.Join(keys, List))
	}
}

// expect notes a list's size, after which just the first so many waiters must have been called.
func (s *scene) expect(key string, size, called int) {
	s.t.Helper()
	synctest.Wait()
	s.Note([]byte(key), List, size)
	for i, w := range s.waiters {
		isCalled := false
		select {
		case <-s.Called(w):
			isCalled = true
		default:
		}
		if isCalled != (i < called) {
			s.t.Fatalf("waiter %d is called: %v", i, isCalled)
		}
	}
}

func TestEachElementCallsOneWaiterInTurn(t *testing.T) {
	play(t, func(s *scene) {
		s.join(6)
		s.expect("a", 0, 0)
		s.expect("a", 2, 2)
		s.expect("a", 1, 2)
		s.Leave(s.waiters[0]) // It has taken its element.
		s.expect("a", 2, 3)
		s.expect("b", 1, 4)
		s.expect("a", 1, 4)
		s.expect("b", 0, 4)
		time.Sleep(turnTime)
		s.expect("a", 1, 5) // The last did not come.
	})
}

func TestAnElementThatRemainsGoesToTheNextAtOnce(t *testing.T) {
	play(t, func(s *scene) {
		s.join(4)
		for i, w := range s.waiters {
			s.expect("a", 1, i+1)
			s.Leave(w)
		}
	})
}

func TestAWaiterThatFoundNothingKeepsItsPlace(t *testing.T) {
	play(t, func(s *scene) {
		s.join(3)
		s.expect("a", 2, 2)
		s.Return(s.waiters[0])
		s.Return(s.waiters[1])
		s.expect("a", 0, 0)
		s.expect("a", 1, 1)
	})
}

func TestANamedWaiterKeepsItsPlaceUntilItStaysAway(t *testing.T) {
	play(t, func(s *scene) {
		round, err := ParseRound([]byte(Round{Timeout: time.Second, Kind: List, Name: "name"}.String()))
		if err != nil {
			s.t.Fatal(err)
		}
		first := s.BeginRound(keys, round)
		s.waiters = append(s.waiters, first)
		s.join(2)
		for range 3 {
			s.EndRound(first, false)
			s.BeginRound(keys, round)
			time.Sleep(turnTime)
		}
		s.expect("a", 1, 1)
		s.EndRound(first, true)
		s.BeginRound(keys, round)
		s.expect("a", 0, 0)
		s.EndRound(first, false)
		time.Sleep(turnTime)
		s.waiters = s.waiters[1:]
		s.expect("a", 1, 1)
	})
}
