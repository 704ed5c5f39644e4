package blocking

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

type scene struct {
	Room
	t       *testing.T
	waiters []*Waiter
	charged int
}

func (s *scene) pay(bytes int) { s.charged += bytes }

var keys = bytes.Fields([]byte("a b a"))

func play(t *testing.T, story func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{t: t}
		story(s)
		for _, w := range s.waiters {
			s.Leave(w)
		}
		if s.Len()+len(s.lines)+len(s.named)+len(s.overdue)+s.awayBytes != 0 || s.charged != 0 {
			t.Errorf("%d waiters, %d lines, %d names and %d bytes are left", s.Len(), len(s.lines), len(s.named), s.awayBytes+s.charged)
		}
	})
}

func (s *scene) join(count int) {
	for range count {
		s.waiters = append(s.waiters, s.Join(keys, List, s.pay))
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
		first := s.BeginRound(keys, round, s.pay)
		s.waiters = append(s.waiters, first)
		s.join(2)
		for range 3 {
			s.EndRound(first, false)
			s.BeginRound(keys, round, s.pay)
			time.Sleep(turnTime)
		}
		s.expect("a", 1, 1)
		s.EndRound(first, true)
		s.BeginRound(keys, round, s.pay)
		s.expect("a", 0, 0)
		s.EndRound(first, false)
		time.Sleep(turnTime)
		s.waiters = s.waiters[1:]
		s.expect("a", 1, 1)
	})
}

func TestAWaiterThatAnotherLineHasPassedKeepsItsPlaceThere(t *testing.T) {
	play(t, func(s *scene) {
		s.join(3)
		s.expect("a", 1, 1)
		s.expect("b", 1, 2)
		s.Return(s.waiters[1])
		s.Return(s.waiters[0])
		s.expect("a", 0, 0)
		s.expect("b", 1, 1)
	})
}

// The door stands for a crowd of waiters that want the lock.
func TestTheApplierWaitsForNoCrowdAndCallsOnlyAFew(t *testing.T) {
	play(t, func(s *scene) {
		const crowd = 100 * stride
		s.join(crowd)
		s.door.Lock()
		s.Note([]byte("b"), List, crowd)
		if !s.waiters[0].isCalled || s.waiters[stride].isCalled {
			s.t.Errorf("the applier has not called just the first %d waiters", stride)
		}
		s.door.Unlock()
		s.expect("a", 0, crowd)
	})
}

func TestTheApplierGetsInWhileAWideWaiterComesOrGoes(t *testing.T) {
	wide := make([][]byte, 100_000)
	for i := range wide {
		wide[i] = fmt.Append(nil, i)
	}
	var r Room
	var w *Waiter
	getsIn := func(work func()) (isIn bool) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			work()
		}()
		for ; ; runtime.Gosched() {
			select {
			case <-done:
				return isIn
			default:
			}
			r.mu.Lock()
			isIn = isIn || len(r.lines)%len(wide) != 0
			r.mu.Unlock()
		}
	}
	var cameIn, wentIn bool
	for try := 0; try < 50 && (!cameIn || !wentIn); try++ { // A busy machine may not run the applier meanwhile.
		cameIn = getsIn(func() { w = r.Join(wide, List, nil) }) || cameIn
		wentIn = getsIn(func() { r.Leave(w) }) || wentIn
	}
	if !cameIn || !wentIn {
		t.Errorf("it got in while the waiter came: %t, and while it went: %t", cameIn, wentIn)
	}
}
