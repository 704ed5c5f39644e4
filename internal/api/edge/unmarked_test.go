package edge

import (
	"testing"

	"github.com/perchdb/perch/internal/api/notify"
)

type cutNoter struct{ isCut bool }

func (s *cutNoter) Push(p notify.Push) { s.isCut = s.isCut || p.Type == notify.Cut }

func TestTheUnmarkedMessagesOfAllFeedsAreBounded(t *testing.T) {
	e := &Edge{}
	e.memory.limit = 2 * maxUnmarked
	message := notify.Push{Type: notify.Message, Body: &notify.Body{Payload: make([]byte, 1<<20)}}
	for range 2 { // The second time shows that the room has come back.
		var feeds []*feed
		held := 0
		for range 20 {
			sink := &cutNoter{}
			f := &feed{conn: &conn{edge: e}, sink: sink}
			for i := 0; i < 16 && !sink.isCut; i++ {
				if err := f.take(message, nil); err != nil {
					f.lose()
				}
			}
			feeds = append(feeds, f)
			held += f.held
		}
		if limit := int(e.memory.limit); held > limit || held < limit/2 {
			t.Errorf("the feeds hold %d MiB, and their limit is %d", held>>20, limit>>20)
		}
		for _, f := range feeds {
			f.mark(1)
		}
	}
}
