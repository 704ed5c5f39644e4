package edge

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/machine"
)

// Whatever follows on its connection waits for it.
func TestALoneWriteIsNotRetriedUntilItsDeadlineWhileDisksAreFull(t *testing.T) {
	h := start(t, Options{})
	var tries atomic.Int32
	h.hook(func(args []string, run func() string) string {
		if slices.Contains(args, "SET") {
			tries.Add(1)
			return "-TRYAGAIN " + machine.ErrDisksFull.Error() + "\r\n"
		}
		return run()
	})
	h.eventually("a write that is not hedged gets OOM after two tries", func() bool {
		tries.Store(0)
		a := h.dial().say("SET k 1")
		reply, err := a.in.ReadString('\n')
		check(t, err)
		return reply[:4] == "-OOM" && tries.Load() == 2
	})
}
