package priority

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func expectPolicy(t *testing.T, thread int, policy uint32) *unix.SchedAttr {
	t.Helper()
	attr, err := unix.SchedGetAttr(thread, 0)
	if err != nil {
		t.Fatal(err)
	}
	if attr.Policy != policy {
		t.Errorf("thread %d has policy %d, want %d", thread, attr.Policy, policy)
	}
	return attr
}

func TestABoostMovesWithItsGoroutineAndLeavesNothingBehind(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if YieldToBoosts(); ordinary.Load() == nil {
		t.Skip("this process has a scheduling policy of its own")
	}
	first := unix.Gettid()
	nice := expectPolicy(t, first, unix.SCHED_BATCH).Nice

	var b Boost
	b.Follow()
	if got := expectPolicy(t, first, unix.SCHED_NORMAL).Nice; got >= nice && !niceRefused.Load() && nice > -20 {
		t.Errorf("the boosted thread is as nice as before: %d", got)
	}

	done := make(chan struct{})
	go func() { // on another thread, since the first is locked
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		b.Follow()
		expectPolicy(t, unix.Gettid(), unix.SCHED_NORMAL)
		b.Drop()
		expectPolicy(t, unix.Gettid(), unix.SCHED_BATCH)
	}()
	<-done
	if got := expectPolicy(t, first, unix.SCHED_BATCH).Nice; got != nice {
		t.Errorf("the thread that was left has a nice value of %d, want %d", got, nice)
	}
}
