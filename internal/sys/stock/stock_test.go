package stock

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestNoValueHasTwoOwners(t *testing.T) {
	var depot Depot[atomic.Bool]
	var owners sync.WaitGroup
	for owner := range 4 {
		owners.Go(func() {
			var s Stock[atomic.Bool]
			for round := range 200 {
				var taken []*atomic.Bool
				for range (round + owner) % (3 * bundleSize) {
					isTaken := s.Take(&depot)
					if isTaken.Swap(true) {
						t.Error("a value was handed out twice")
					}
					taken = append(taken, isTaken)
				}
				for _, isTaken := range taken {
					isTaken.Store(false)
					s.Give(&depot, isTaken)
				}
				if round%2 == 0 {
					s.Return(&depot)
				}
			}
		})
	}
	owners.Wait()
}

func TestAValueIsUsedAgain(t *testing.T) {
	var depot Depot[int]
	var s Stock[int]
	first := s.Take(&depot)
	s.Give(&depot, first)
	if s.Take(&depot) != first || s.Take(&depot) == first {
		t.Error("it must come back once")
	}
}
