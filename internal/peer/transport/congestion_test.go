package transport

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyLossesThatThrottleALaneBringASpellOfPacing(t *testing.T) {
	var unsent, resent uint32
	now, using := time.Unix(1, 0), "cubic"
	c := congestion{
		read: func() sendState { return sendState{unsent: int(unsent), resent: resent} },
		use: func(names []string) bool {
			using = names[0]
			return true
		},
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
		read:     func() sendState { return sendState{resent: resent} },
		use: func(names []string) bool {
			using = names[0]
			return true
		},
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

// A fakeSocket notes each congestion control that it is given.
type fakeSocket struct {
	state  sendState
	hasBBR bool
	given  []string
	now    time.Time
}

func (s *fakeSocket) congestion() *congestion {
	s.now = time.Unix(1, 0)
	return &congestion{
		read: func() sendState { return s.state },
		use: func(names []string) bool {
			s.given = append(s.given, names[0])
			return s.hasBBR || names[0] != "bbr"
		},
	}
}

// mustBeGiven writes for a while, and demands that the socket is given just these controls meanwhile.
func (s *fakeSocket) mustBeGiven(t *testing.T, c *congestion, within time.Duration, want ...string) {
	t.Helper()
	s.given = nil
	for end := s.now.Add(within); s.now.Before(end); s.now = s.now.Add(time.Millisecond) {
		c.review(s.now)
	}
	if !slices.Equal(s.given, want) {
		t.Fatalf("in %v with %+v, the lane was given %q, and not %q", within, s.state, s.given, want)
	}
}

// It must not wait for losses: they would have left it a small window by then.
func TestAFarLaneHasBBRFromItsFirstWrite(t *testing.T) {
	s := &fakeSocket{hasBBR: true, state: sendState{leastRoundTrip: 65 * time.Millisecond, unsent: 1}}
	s.mustBeGiven(t, s.congestion(), time.Millisecond, "bbr")
}

func TestANearLaneKeepsCubic(t *testing.T) {
	s := &fakeSocket{hasBBR: true, state: sendState{leastRoundTrip: 300 * time.Microsecond, roundTrip: time.Second}}
	s.mustBeGiven(t, s.congestion(), time.Minute)
}

func TestALaneOnANarrowLinkGoesBackToCubic(t *testing.T) {
	s := &fakeSocket{hasBBR: true, state: sendState{leastRoundTrip: 65 * time.Millisecond}}
	c := s.congestion()
	s.mustBeGiven(t, c, time.Second, "bbr")
	c.narrow = true
	s.mustBeGiven(t, c, time.Minute, "cubic")
}

func TestASystemWithoutBBRLeavesALaneAsItIs(t *testing.T) {
	s := &fakeSocket{state: sendState{leastRoundTrip: 65 * time.Millisecond}}
	c := s.congestion()
	s.mustBeGiven(t, c, restartAfter, "bbr")
	if c.paced {
		t.Error("the lane would be opened, though it cannot keep a window")
	}
}

func TestBBRStartsAfreshBeforeItWouldStopUnlessTheLaneIsBehind(t *testing.T) {
	s := &fakeSocket{hasBBR: true, state: sendState{leastRoundTrip: 65 * time.Millisecond}}
	c := s.congestion()
	s.mustBeGiven(t, c, 9*time.Second, "bbr", "cubic", "bbr", "cubic", "bbr")
	s.state.unsent = 1
	s.mustBeGiven(t, c, time.Minute)
	s.state.unsent = 0
	s.state.repairing = true // BBR would forget the window that it means to go back to
	s.mustBeGiven(t, c, time.Minute)
	s.state.repairing = false
	s.mustBeGiven(t, c, time.Second, "cubic", "bbr")
}
