package edge

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/outbox"
)

type heardPushes []string

func (h *heardPushes) Push(p notify.Push) {
	if p.Type == notify.Message {
		*h = append(*h, string(p.Payload))
	} else {
		*h = append(*h, "flush")
	}
}

func TestAFeedPassesOnOnlyWholeCommands(t *testing.T) {
	var heard heardPushes
	f := &feed{conn: &conn{edge: &Edge{}}, sink: &heard, life: t.Context()}
	f.keys.room = new(atomic.Int64) // With no room for names, a cached key takes a flush.
	cached := [][]byte{[]byte("key")}
	out := outbox.New(new(budget).add, io.Discard, nil)
	receive := func(pushes ...notify.Push) {
		for _, p := range pushes {
			if err := f.take(p, out); err != nil {
				t.Fatal(err)
			}
		}
	}
	message := func(text string) notify.Push { return notify.Push{Body: notify.NewBody(nil, []byte(text))} }
	f.opening()
	paused := notify.Push{Type: notify.Ack}
	receive(paused, notify.Push{Type: notify.Ack, Position: 4})
	f.interests.Add(notify.Channel, "news")
	receive(message("a"), notify.Push{Type: notify.Mark, Position: 5}, message("b"))
	f.keys.add(cached)
	f.lose()
	f.keys.add(cached)
	if requests := f.opening(); !bytes.HasSuffix(requests, notify.AppendRequest(nil, notify.RequestResume, 5, nil)) {
		t.Errorf("the next node gets %q", requests)
	}
	receive(paused, paused, message("b"), message("c"), notify.Push{Type: notify.Ack, Position: 6})
	if !slices.Equal(heard, heardPushes{"a", "flush", "b", "c", "flush"}) {
		t.Error(heard)
	}
}
