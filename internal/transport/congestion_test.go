package transport

import (
	"testing"
	"time"
)

func TestOnlyLossesThatThrottleALaneBringASpellOfPacing(t *testing.T) {
	var unsent, resent uint32
	now, using := time.Unix(1, 0), "cubic"
	c := congestion{
		read: func() (uint32, uint32) { return unsent, resent },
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

// Fillers never wait for the window, so only its losses show that a quiet lane could not carry the log.
func TestALaneThatStandsByIsPacedWhileItKeepsLosingPackets(t *testing.T) {
	var resent uint32
	now, using := time.Unix(1, 0), "cubic"
	c := congestion{
		standsBy: true,
		read:     func() (uint32, uint32) { return 0, resent },
		use:      func(names []string) { using = names[0] },
	}
	for _, step := range []struct {
		what            string
		lasts, lossEach time.Duration
		want            string
	}{
		{"stray losses", time.Minute, 2 * lossMemory, "cubic"},
		{"a loss each second", 4 * time.Second, time.Second, "bbr"},
		{"more than a spell of that", pacedSpell + time.Second, time.Second, "bbr"},
		{"calm", 2 * lossMemory, time.Hour, "cubic"},
	} {
		for passed := congestionSample; passed <= step.lasts; passed += congestionSample {
			if passed%step.lossEach == 0 {
				resent++
			}
			now = now.Add(congestionSample)
			c.review(now)
		}
		if using != step.want {
			t.Fatalf("after %s the lane has %s", step.what, using)
		}
	}
}
