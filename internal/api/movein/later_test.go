package movein

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
)

// A slowLog answers each reading of an empty log after a second.
type slowLog struct {
	bulk.Link
	readings *int
}

func (l slowLog) Send(_ context.Context, _ *client.Command, handler client.Handler) {
	*l.readings++
	time.Sleep(time.Second)
	history := client.Reply{Bytes: []byte("history")}
	handler.Handle(client.Reply{Elems: []client.Reply{history, {}, history, {}, {}}}, nil)
}

// A reading that had begun may have missed a write from before the caller's watch.
func TestAReadingIsSharedOnlyByThoseWhoWaitedForItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := slowLog{bulk.Over(nil), new(int)}
		later := newLaterWrites(Undo{Before: new(File), After: new(File), Target: Target{Link: log}})
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				if err := later.catchUp(t.Context()); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		if callers.Wait(); *log.readings != 2 {
			t.Errorf("one caller and three that came during its reading took %d", *log.readings)
		}
	})
}
