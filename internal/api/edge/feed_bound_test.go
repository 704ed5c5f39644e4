package edge

import (
	"testing"

	"github.com/perchdb/perch/internal/api/notify"
)

type pushCounts map[notify.PushType]int

func (c pushCounts) Push(p notify.Push) { c[p.Type]++ }

func TestAFeedBoundsTheMessagesOfOneCommand(t *testing.T) {
	got := pushCounts{}
	f := &feed{conn: &conn{edge: &Edge{}}, sink: got}
	message := notify.Push{Body: notify.NewBody(nil, make([]byte, 1<<20))}
	for range 100 {
		if f.take(message, nil) != nil || f.take(notify.Push{Type: notify.Mark}, nil) != nil {
			t.Fatal("a marked message was refused")
		}
	}
	var err error
	for i := 0; i < 100 && err == nil; i++ {
		err = f.take(message, nil)
	}
	if err == nil || got[notify.Cut] != 1 {
		t.Errorf("the feed holds %d MiB, after %d cuts", len(f.unmarked), got[notify.Cut])
	}
}
