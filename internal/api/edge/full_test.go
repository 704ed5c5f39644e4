package edge

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
)

// Whatever follows on its connection waits for it.
func TestALoneWriteIsNotRetriedUntilItsDeadlineWhileDisksAreFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var tries atomic.Int32
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "SET") {
				tries.Add(1)
				return "-TRYAGAIN " + machine.ErrDisksFull.Error() + "\r\n"
			}
			return run()
		})
		h.dial().say("SET k 1").expect("-OOM")
		if tries.Load() != 2 {
			t.Errorf("it was tried %d times", tries.Load())
		}
	})
}
