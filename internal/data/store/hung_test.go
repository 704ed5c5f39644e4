package store

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perchdb/perch/internal/machine"
)

func TestAReadThatNeverEndsShowsAHungDisk(t *testing.T) {
	var hangs, isWaiting atomic.Bool
	resume := make(chan struct{})
	s, err := openIdle(testDir, testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && hangs.Load() {
			isWaiting.Store(true)
			<-resume
		}
		return nil
	}))))
	must(t, err)
	d := &driver{Store: s, t: t, data: map[string]string{}}
	defer d.stop()
	eventually(t, "the end of loading", s.AllInMemory)
	d.fill(10, 10)
	must(t, s.view.Load().state.db.Flush())
	expectAfter := func(checks int, want bool) {
		t.Helper()
		for range checks {
			s.reads.check()
		}
		if s.IsHung() != want {
			t.Errorf("IsHung is %v", !want)
		}
	}
	expectAfter(2*hungChecks, false)

	hangs.Store(true)
	var scanning sync.WaitGroup
	scanning.Go(func() { s.contents(machine.Data) })
	eventually(t, "a read", isWaiting.Load)
	expectAfter(hungChecks-1, false)
	expectAfter(2, true)
	close(resume)
	scanning.Wait()
	eventually(t, "the end of the hang", func() bool { s.reads.check(); return !s.IsHung() })
}
