package blocking

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachElementCallsOneWaiterInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var room Room
		var waiters []*Waiter
		for range 6 {
			waiters = append(waiters, room.Join(bytes.Fields([]byte("a b a"))))
		}
		expect := func(key string, size, called int) {
			t.Helper()
			room.Note([]byte(key), size)
			for i, w := range waiters {
				isCalled := false
				select {
				case <-w.Called:
					isCalled = true
				default:
				}
				if isCalled != (i < called) {
					t.Fatalf("waiter %d is called: %v", i, isCalled)
				}
			}
		}
		expect("a", 0, 0)
		expect("a", 2, 2)
		expect("a", 1, 2) // One has taken its element.
		expect("a", 2, 3)
		expect("b", 1, 4)
		expect("a", 1, 4)
		time.Sleep(turnTime)
		expect("a", 1, 5) // The last did not come.
		for _, w := range waiters {
			room.Leave(w)
		}
		if !room.IsEmpty() || len(room.lines) > 0 {
			t.Errorf("%d waiters and %d lines are left", room.Len(), len(room.lines))
		}
	})
}

func FuzzParse(f *testing.F) {
	for _, line := range []string{"BLPOP a b 0.0001", "blmpop 0 2 a b LEFT", "BZMPOP 1 9 a MIN", "BLMOVE a b LEFT LEFT 1e15", "BRPOP a -1", " a 1"} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if pop, ok := Parse(bytes.Split(line, []byte(" "))); ok && (len(pop.Keys) == 0 || pop.Timeout < time.Millisecond || pop.Timeout > Forever) {
			t.Fatalf("%+v", pop)
		}
	})
}
