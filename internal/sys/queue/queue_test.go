package queue

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestBoundAndBudget(t *testing.T) {
	bell := NewBell()
	q := New[string](10, bell)
	if !q.Offer("a", 4) || !q.Offer("b", 4) || !q.Offer("huge", 100) || q.Offer("c", 1) {
		t.Fatal("a queue admits values exactly while it is under its limit")
	}
	for _, want := range [][]string{{"a", "b"}, {"huge"}} {
		if len(bell) == 0 {
			t.Fatalf("no ring for %v", want)
		}
		<-bell
		if got := q.Take(nil, 5); !slices.Equal(got, want) {
			t.Fatalf("took %v, want %v", got, want)
		}
	}
	if len(bell) != 0 || !q.Offer("c", 1) {
		t.Fatal("an emptied queue is silent and has room")
	}
}

func TestPutWaitsForRoomOrClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New[int](1, NewBell())
		results := make(chan bool, 3)
		go func() {
			for i := range 3 {
				results <- q.Put(i, 1)
			}
		}()
		for i, step := range []func(){func() {}, func() { q.Take(nil, 1) }, q.Close} {
			step()
			synctest.Wait()
			if len(results) != 1 || <-results != (i < 2) {
				t.Fatalf("wrong outcome of Put %d", i)
			}
		}
		if rest := q.Take(nil, 10); !slices.Equal(rest, []int{1}) {
			t.Fatalf("left %v after Close", rest)
		}
	})
}
