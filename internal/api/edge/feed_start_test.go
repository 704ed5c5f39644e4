package edge

import (
	"bytes"
	"testing"

	"github.com/perchdb/perch/internal/api/notify"
)

// A node that is far behind gives a feed its position before it refuses the subscription.
// To resume from there would pass old messages off as new.
func TestAFeedResumesOnlyASubscriptionThatANodeHasTaken(t *testing.T) {
	start := notify.AppendRequest(nil, notify.RequestStart, 0, nil)
	resume := notify.AppendRequest(nil, notify.RequestResume, 9, nil)
	for name, c := range map[string]struct {
		frames []notify.Push
		want   []byte
	}{
		"lost":         {nil, start},
		"refused":      {[]notify.Push{{Type: notify.Refusal, Body: notify.NewBody([]byte("NOLEASE"), nil)}}, start},
		"acknowledged": {[]notify.Push{{Type: notify.Ack, Position: 9}}, resume},
		"served":       {[]notify.Push{{Type: notify.Message, Body: notify.NewBody(nil, nil)}, {Type: notify.Mark, Position: 9}}, resume},
	} {
		f := &feed{conn: &conn{edge: &Edge{}}, sink: pushCounts{}, started: true, position: 7}
		f.interests.Add(notify.Channel, "bans")
		for _, frame := range c.frames {
			_ = f.take(frame, nil) // The line is lost either way.
		}
		f.lose()
		if got := f.opening(); !bytes.HasSuffix(got, c.want) {
			t.Errorf("%s: the next line opens with %q, want it to end in %q", name, got, c.want)
		}
	}
}
