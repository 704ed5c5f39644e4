package transport

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A modelLane is a new connection under BBR, on a link with a queue that drops nothing.
type modelLane struct {
	rate      float64 // bytes a second
	roundTrip time.Duration

	opening      opening
	state        sendState
	sent         int
	longestQueue time.Duration
}

// open plays one opening, and returns how long it took and how it ended.
func (l *modelLane) open() (took time.Duration, _ openingResult) {
	type flight struct {
		sentAt, ackAt time.Duration
		bytes         int
	}
	var flights []flight
	var freeAt time.Duration
	l.state.window = max(l.state.window, 10*usualSegment)
	l.state.roundTrip = l.roundTrip
	l.state.leastRoundTrip = l.roundTrip
	for now := time.Duration(0); ; now += openingStep {
		for ; len(flights) > 0 && flights[0].ackAt <= now; flights = flights[1:] {
			f := flights[0]
			l.state.roundTrip += (f.ackAt - f.sentAt - l.state.roundTrip) / 8
			l.state.window = max(l.state.window, min(l.state.window+f.bytes, 3*l.state.inFlight))
			l.state.inFlight -= f.bytes
		}
		l.state.windowUsed = l.state.inFlight
		padding, result := l.opening.step(time.Unix(1, 0).Add(now), l.state)
		if result != goesOn {
			return now, result
		}
		if padding > 0 {
			freeAt = max(freeAt, now) + time.Duration(float64(padding)/l.rate*float64(time.Second))
			flights = append(flights, flight{now, freeAt + l.roundTrip, padding})
			l.longestQueue = max(l.longestQueue, freeAt-now)
			l.state.inFlight += padding
			l.sent += padding
		}
	}
}

func TestAnOpeningMakesRoomForTheLargestValue(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		l := &modelLane{rate: 125e6, roundTrip: roundTrip}
		took, result := l.open()
		l.state.window += l.state.inFlight // as that arrives
		if l.state.window < 1_000_000 || result != opened || took > 7*time.Second || l.sent > 6<<20 {
			t.Errorf("after %v the result is %v: %+v", took, result, l)
		}
		l.sent = 0
		l.state.inFlight = 0
		if l.open(); l.sent > 0 {
			t.Errorf("a lane that was open was sent %d more bytes", l.sent)
		}
	}
}

func TestLanesWithReadersAreOpenedInTurn(t *testing.T) {
	members := []wire.Member{{Node: "a", Voter: true}, {Node: "b", Voter: true}, {Node: "reader"}, {Node: "other"}}
	voter := start(t, "a", book{}, nil)
	reader := start(t, "reader", book{}, nil)
	voter.SetMembers(members)
	reader.SetMembers(members)
	if wait, worthIt := voter.openingTurn("b"); wait != 0 || !worthIt {
		t.Errorf("between voters: %v, %v", wait, worthIt)
	}
	if _, worthIt := reader.openingTurn("other"); worthIt {
		t.Error("a lane between readers would be opened")
	}
	var longest time.Duration
	for range 100 {
		wait, _ := voter.openingTurn("reader")
		longest = max(longest, wait)
	}
	if longest < 2*openingSpacing {
		t.Errorf("lanes to readers wait %v at most", longest)
	}
}

// Fillers that doubled with each round trip overflowed such a link, and took its reports with them.
func TestAnOpeningGivesUpOnANarrowLinkBeforeItsQueueIsLong(t *testing.T) {
	for _, rate := range []float64{250e3, 1e6, 2e6} {
		l := &modelLane{rate: rate, roundTrip: 150 * time.Millisecond}
		if _, result := l.open(); result != tooNarrow || l.longestQueue > 100*time.Millisecond {
			t.Errorf("the result is %v: %+v", result, l)
		}
	}
}

func TestAnOpeningAddsNothingToABacklog(t *testing.T) {
	for _, state := range []sendState{{unsent: 1}, {repairing: true}} {
		l := &modelLane{rate: 125e6, roundTrip: 100 * time.Millisecond, state: state}
		if l.open(); l.sent > 0 {
			t.Errorf("%d bytes were sent with %+v", l.sent, state)
		}
	}
}

func TestALaneToAVoterIsOpenedWithFillers(t *testing.T) {
	b := start(t, "b", book{}, nil)
	a := start(t, "a", book{"b": b.address()}, nil)
	a.SetMembers([]wire.Member{{Node: "a"}, {Node: "b", Voter: true}})
	far := sendState{window: 64 << 10, roundTrip: 50 * time.Millisecond, leastRoundTrip: 50 * time.Millisecond}
	socket := &fakeSocket{hasBBR: true, state: far}

	r, w := io.Pipe()
	var writer sync.WaitGroup
	defer writer.Wait()
	defer r.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	writer.Go(func() {
		newLink(a.peer("b"), wire.LogLane).write(ctx, w, usualSegment, socket.congestion())
		_ = w.Close()
	})
	in := frames{r: r}
	for range 100 {
		if payload, err := in.next(maxPayload); err != nil || string(payload) != filler {
			t.Fatalf("the lane sent %q, with error %v", payload, err)
		}
	}
}
