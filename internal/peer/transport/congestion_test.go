package transport

import (
	"testing"
	"time"
)

func TestOnlyLossesThatThrottleALaneBringASpellOfPacing(t *testing.T) {
	var unsent, resent uint32
	now, using := time.Unix(1, 0), "cubic"
	c := congestion{
		read: func() sendState { return sendState{unsent: unsent, resent: resent} },
		use:  func(names []string) { using = names[0] },
	}
	for _, step := range []struct {
		what           string
		lasts          time.Duration
		unsent, losses uint32
		want           string
	}{
		{"a backlog without losses", 10 * time.Second, 1 << 20, 0, "cubic"},
		{"losses without a backlog", 10 * time.Second, 0, 1, "cubic"},
		{"a moment of both", 300 * time.Millisecond, 1 << 20, 1, "cubic"},
		{"a second of both", time.Second, 1 << 20, 1, "bbr"},
		{"some calm", pacedSpell / 2, 0, 0, "bbr"},
		{"more calm", pacedSpell / 2, 0, 0, "cubic"},
	} {
		for end := now.Add(step.lasts); now.Before(end); now = now.Add(time.Millisecond) {
			unsent, resent = step.unsent, resent+step.losses
			c.review(now)
		}
		if using != step.want {
			t.Fatalf("after %s the lane has %s", step.what, using)
		}
	}
}
