package transport

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A modelSocket is a connection with a wide window, on a link whose queue drops nothing.
type modelSocket struct {
	mu           sync.Mutex
	width, limit float64 // bytes a second
	roundTrip    time.Duration
	slowUntil    time.Time // a busy host adds to the round trip

	packets            []modelPacket
	pacedUntil, freeAt time.Time
	delivered          uint64
	queue, longest     time.Duration // that packets have lately met, and that any has
}

type modelPacket struct {
	bytes         int
	leaves, acked time.Time
}

func later(a, b time.Time) time.Time { return a.Add(max(b.Sub(a), 0)) }

func (s *modelSocket) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for rest := len(data); rest > 0; rest -= usualSegment {
		bytes := min(rest, usualSegment)
		leaves := later(time.Now(), s.pacedUntil)
		if s.limit > 0 {
			s.pacedUntil = leaves.Add(time.Duration(float64(bytes) / s.limit * 1e9))
		}
		s.freeAt = later(leaves, s.freeAt).Add(time.Duration(float64(bytes) / s.width * 1e9))
		s.longest = max(s.longest, s.freeAt.Sub(leaves))
		s.packets = append(s.packets, modelPacket{bytes, leaves, s.freeAt.Add(s.roundTrip)})
	}
	return len(data), nil
}

func (s *modelSocket) read() sendState {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for ; len(s.packets) > 0 && !s.packets[0].acked.After(now); s.packets = s.packets[1:] {
		p := s.packets[0]
		s.delivered += uint64(p.bytes)
		s.queue += (p.acked.Sub(p.leaves) - s.roundTrip - s.queue) / 8
	}
	state := sendState{window: wideWindow / 2, delivered: s.delivered, roundTrip: s.roundTrip + s.queue, leastRoundTrip: s.roundTrip}
	if now.Before(s.slowUntil) {
		state.roundTrip += 2 * fullQueue
	}
	for _, p := range s.packets {
		if p.leaves.After(now) {
			state.unsent += p.bytes
		} else {
			state.inFlight += p.bytes
		}
	}
	state.windowUsed = state.inFlight
	return state
}

// burst sends some bytes at once. It returns the longest queue that they made, and when they had passed it.
func (s *modelSocket) burst(bytes float64) (queue, took time.Duration) {
	s.mu.Lock()
	s.longest = 0
	s.mu.Unlock()
	_, _ = s.Write(make([]byte, int(bytes)))
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.longest, time.Until(s.freeAt)
}

// standBy runs the writer of a log lane for 15 s, and returns what it has made of the link.
func (s *modelSocket) standBy(t *testing.T, rate float64) *congestion {
	peer := idlePeer(t)
	peer.welcomed.Store(int32(wire.Lanes))
	peer.t.voters = map[wire.NodeID]bool{peer.name: true, peer.t.opts.Self: true}
	c := &congestion{read: s.read, use: func([]string) bool { return true }, limit: func(rate float64) { s.limit = rate }}
	l := peer.links[wire.LogLane]
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var writer sync.WaitGroup
	writer.Go(func() { l.write(ctx, s, usualSegment, c) })
	for ; ctx.Err() == nil; time.Sleep(standbyLapse / 2) {
		l.keepOpen(rate)
	}
	writer.Wait()
	return c
}

// The log fills two thirds of the link, and the backlog is 0.4 s of it. So the link needs 267 ms.
func TestANewLeadersBacklogMakesNoQueueOnANarrowLink(t *testing.T) {
	for _, width := range []float64{250e3, 600e3, 2e6} {
		for _, roundTrip := range []time.Duration{65 * time.Millisecond, 260 * time.Millisecond} {
			t.Run(fmt.Sprint(width, "/", roundTrip), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := &modelSocket{width: width, roundTrip: roundTrip}
					s.standBy(t, width*2/3)
					if queue, took := s.burst(0.4 * width * 2 / 3); queue > fullQueue || took > 330*time.Millisecond {
						t.Errorf("the backlog made a queue of %v, and took %v", queue, took)
					}
				})
			})
		}
	}
}

func TestAWideLinkThatSeemedFullIsSoonOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &modelSocket{width: 125e6, roundTrip: 150 * time.Millisecond, slowUntil: time.Now().Add(3 * time.Second)}
		if c := s.standBy(t, 400e3); c.narrow || !c.paced || s.limit != 0 {
			t.Errorf("the lane has a limit of %v, and is %+v", s.limit, c)
		}
	})
}

func TestAThrottleGivesWayIfTheLinkMayHaveWidened(t *testing.T) {
	const width = 600e3
	now, waiting := time.Unix(1, 0), sendState{unsent: 1 << 20}
	th := throttle{width: width}
	for range 50 {
		now = now.Add(congestionSample)
		th.review(now, waiting, width/2)
	}
	if th.rate < 10*width {
		t.Errorf("after 5 s of backlog without a queue, the rate is %v", th.rate)
	}
	waiting.roundTrip = 2 * fullQueue
	if th.review(now, waiting, width/2); th.rate == 0 || th.rate > width {
		t.Errorf("with a queue, the rate is %v", th.rate)
	}
	if th.review(now, waiting, width); th.rate != 0 {
		t.Errorf("a log that needs the whole width is held to %v", th.rate)
	}
}
