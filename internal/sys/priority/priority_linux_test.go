package priority

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func niceOf(t *testing.T, thread int) int32 {
	t.Helper()
	attr, err := unix.SchedGetAttr(thread, 0)
	if err != nil {
		t.Error(err)
		return 0
	}
	return attr.Nice
}

func TestABoostMovesWithItsGoroutineAndLeavesNothingBehind(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	first := unix.Gettid()
	usual := niceOf(t, first)
	expect := func(thread int, boosted bool) {
		t.Helper()
		if got := niceOf(t, thread); got > usual || (got < usual) != boosted {
			t.Errorf("the nice value is %d, and usually %d; want a boost: %t", got, usual, boosted)
		}
	}

	var b Boost
	defer b.Drop()
	b.Follow()
	if ordinary == nil || usual > 0 || usual <= minNice+refused.Load() {
		t.Skip("this process may not lower its nice value, or has a scheduling policy of its own")
	}
	expect(first, true)

	done := make(chan struct{})
	go func() { // on another thread, since the first is locked
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		b.Follow()
		expect(unix.Gettid(), true)
		b.Drop()
		expect(unix.Gettid(), false)
	}()
	<-done
	expect(first, false)
}
