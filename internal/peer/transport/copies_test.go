package transport

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestControlMessagesAreCopiedOnlyAfterALoss(t *testing.T) {
	var c copier
	now := time.Unix(1, 0)
	for _, step := range []struct {
		what  string
		after time.Duration
		lost  bool
		body  wire.Body
		want  bool
	}{
		{"a grant before any loss", 0, false, &wire.Grant{}, false},
		{"a grant", 0, true, &wire.Grant{}, true},
		{"the log", 0, false, &wire.Append{}, false},
		{"a read", 0, false, &wire.Query{}, false},
		{"a report", 0, false, &wire.Report{}, true},
		{"a report just after it", time.Millisecond, false, &wire.Report{}, false},
		{"a short promise", 0, false, &wire.Promise{}, true},
		{"a later report", reportCopyGap, false, &wire.Report{}, true},
		{"a grant long after the loss", copySpell, false, &wire.Grant{}, false},
	} {
		now = now.Add(step.after)
		if step.lost {
			c.noteLoss(now)
		}
		if got := c.wants(step.body, func() time.Time { return now }); got != step.want {
			t.Errorf("%s: copied is %v", step.what, got)
		}
	}
}

func TestAReportArrivesTwiceOnceAFarLaneHasLostAPacket(t *testing.T) {
	a, b := pair(t)
	await(t, "every lane", func() bool { return a.Traffic()["b"].Connected })
	lossy := &fakeSocket{state: sendState{leastRoundTrip: 65 * time.Millisecond, resent: 1}}
	newLink(a.peer("b"), wire.LogLane).review(lossy.congestion(), time.Now())
	a.Send(report("b"))
	for range 2 {
		select {
		case <-b.inbox[wire.ControlLane]:
		case <-time.After(time.Minute):
			t.Fatal("the report did not arrive twice")
		}
	}
}
