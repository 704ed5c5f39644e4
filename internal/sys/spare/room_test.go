package spare

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAQueueKeepsItsOrderAndItsMemory(t *testing.T) {
	var room Room[int]
	var queue, want []int
	random := rand.New(rand.NewPCG(1, 2))
	for i := 1; i < 10_000; i++ {
		if len(want) > 0 && random.IntN(2) == 0 {
			queue, want = room.Pop(queue), want[1:]
		} else {
			queue, want = append(queue, i), append(want, i)
		}
		if !slices.Equal(queue, want) {
			t.Fatalf("after %d steps: %v, want %v", i, queue, want)
		}
	}
	pipeline := func() {
		for queue = append(queue, 1, 2, 3); len(queue) > 0; {
			queue = room.Pop(queue)
		}
	}
	pipeline()
	if n := testing.AllocsPerRun(10, pipeline); n > 0 {
		t.Errorf("a short pipeline allocates %v times", n)
	}
}
