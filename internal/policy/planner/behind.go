package planner

import (
	"cmp"
	"slices"
	"time"
)

// A write is released only after all earlier ones (R5), whatever their keys. So a write to a range
// with few responders is quick only while few writes wait for others. This file estimates that wait.
//
// Say that some writes come at a given rate, and that each would take 250 ms from one region. That
// region's write then follows the last of them by a random gap, and takes 250 ms less that gap.

// These are gaps, as multiples of the mean time between two writes.
const (
	usualGap    = 1
	shortestGap = 0.01 // one write in a hundred follows more closely still
)

// A stream is the writes to some keys.
type stream struct {
	rate    float64         // a second
	latency []time.Duration // that each region would have for such a write, if it waited for no other
	of      *keyRange       // if it is one of the view's
}

func (pl *plan) streamOf(m *model, writes float64, responders set) stream {
	s := stream{rate: writes / pl.seconds()}
	for writer := range pl.regions {
		s.latency = append(s.latency, m.ownLatency(writer, responders))
	}
	return s
}

// streams returns the writes in the window, under the roster as some drops would leave it.
func (pl *plan) streams(m *model, drops []drop) (streams []stream) {
	for i := range pl.ranges {
		k := &pl.ranges[i]
		left := k.load.written
		for _, d := range drops {
			if k.Overlaps(d.Span) {
				left -= k.writes.within(d.Span).weight()
			}
		}
		if left > 0 {
			s := pl.streamOf(m, left, k.responders)
			s.of = k
			streams = append(streams, s)
		}
	}
	for _, d := range drops {
		streams = append(streams, pl.streamOf(m, d.load.written, d.kept))
	}
	return streams
}

// slowestFirst returns the streams in the order that heldUp needs for one region.
func slowestFirst(streams []stream, writer int) []stream {
	sorted := slices.Clone(streams)
	slices.SortStableFunc(sorted, func(a, b stream) int { return cmp.Compare(b.latency[writer], a.latency[writer]) })
	return sorted
}

// heldUp returns how long a region's write takes because of the earlier writes to all ranges
// but one, which may be nil. It also returns the range that is most to blame.
func heldUp(sorted []stream, writer int, gap float64, except *keyRange) (latency time.Duration, by *keyRange) {
	var rate float64 // of the writes that are at least as slow as s
	var busiest stream
	for _, s := range sorted {
		if except != nil && s.of == except {
			continue
		}
		rate += s.rate
		if s.rate > busiest.rate {
			busiest = s
		}
		if held := s.latency[writer] - time.Duration(gap/rate*float64(time.Second)); held > latency {
			latency = held
			by = busiest.of
		}
	}
	return latency, by
}

// behind returns a copy of the model in which writes usually follow those of some streams.
func (m *model) behind(streams []stream) *model {
	held := *m
	held.earlier = make([]time.Duration, len(m.chosen))
	for writer := range held.earlier {
		held.earlier[writer], _ = heldUp(slowestFirst(streams, writer), writer, usualGap, nil)
	}
	return &held
}
