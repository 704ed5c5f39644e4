package queue

import (
	"slices"
	"testing"
)

func TestAFairQueueServesEachKeyInOrderAndInTurn(t *testing.T) {
	bell := NewBell()
	q := NewFair[string, int](1000, bell)
	flood := 0
	for q.Offer("flood", flood, 1) {
		flood++
	}
	if flood != 1000 {
		t.Errorf("one key has room for %d", flood)
	}
	if !q.Offer("other", -1, 1) {
		t.Fatal("another key has no room")
	}
	<-bell
	taken := takeAll(q, nil, 10)
	if len(taken) != 10 || !slices.Contains(taken, -1) || len(bell) == 0 {
		t.Errorf("the first batch is %v, and the bell has %d rings", taken, len(bell))
	}
	taken = slices.DeleteFunc(takeAll(q, taken, 2000), func(n int) bool { return n < 0 })
	if len(taken) != flood || !slices.IsSorted(taken) {
		t.Errorf("the flood came out as %v", taken)
	}
	if q.Size() != 0 || len(q.lines) != 0 {
		t.Errorf("an empty queue holds %d bytes in %d lines", q.Size(), len(q.lines))
	}
}

func takeAll(q *Fair[string, int], taken []int, budget int) []int {
	q.Serve(budget, func(value *int) bool {
		taken = append(taken, *value)
		return true
	})
	return taken
}

func TestLinesShareRoomThatComesALittleAtATime(t *testing.T) {
	bell := NewBell()
	q := NewFair[int, int](1000, bell)
	for i := range 30 {
		q.Offer(i%3, i%3, 1)
	}
	<-bell
	var served [3]int
	for range 12 {
		room := 1
		q.Serve(100, func(key *int) bool {
			served[*key] += room
			taken := room > 0
			room = 0
			return taken
		})
	}
	if served != [3]int{4, 4, 4} || len(bell) > 0 {
		t.Errorf("the lines gave up %v values, and the bell has %d rings", served, len(bell))
	}
}

func TestManyKeysStayWithinTwiceTheLimit(t *testing.T) {
	q := NewFair[int, int](1000, NewBell())
	for key := range 100 {
		for q.Offer(key, 0, 1) {
		}
	}
	if q.Size() > 2000 {
		t.Errorf("it holds %d", q.Size())
	}
}
