package route

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// The echoes that waited behind it have yet to come, so the link still seems stuck.
func TestALinkIsExcusedJustAfterALargeMessage(t *testing.T) {
	var n Node
	n.Read(Reading{Received: 3 << 20})
	n.Hear(awake.Time(time.Second), &wire.Message{Body: &wire.Append{}}, time.Second)
	if !n.IsSendingLargeMessage(awake.Time(time.Second + time.Millisecond)) {
		t.Error("the excuse ended with the message")
	}
	if n.IsSendingLargeMessage(awake.Time(time.Second + largeMessageWake)) {
		t.Error("the excuse did not end")
	}
}
