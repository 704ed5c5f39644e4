package planner

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/roster"
)

const (
	longestHold = time.Hour

	// A hold is remembered for this long after its end.
	holdMemory = 10 * time.Minute

	mostHolds = 1024
)

// holds keep a region that was added to some keys from being dropped for a while,
// which doubles each time that it has to be added again. So reads that come in
// bursts, or hover at a threshold, change the roster ever more seldom.
// They are oldest first.
type holds []hold

type hold struct {
	roster.Span
	region        string
	until, length time.Duration
}

func (h hold) concerns(span roster.Span, region string) bool {
	return h.region == region && h.Overlaps(span)
}

func (hs *holds) add(now time.Duration, span roster.Span, region string, length time.Duration) {
	for _, h := range *hs {
		if h.concerns(span, region) {
			length = max(length, min(2*h.length, longestHold))
		}
	}
	*hs = slices.DeleteFunc(*hs, func(h hold) bool { return h.region == region && h.Span == span })
	*hs = append((*hs)[max(len(*hs)+1-mostHolds, 0):], hold{span, region, now + length, length})
}

func (hs *holds) has(now time.Duration, span roster.Span, region string) bool {
	return slices.ContainsFunc(*hs, func(h hold) bool { return now < h.until && h.concerns(span, region) })
}

func (hs *holds) forget(now time.Duration) {
	*hs = slices.DeleteFunc(*hs, func(h hold) bool { return now > h.until+holdMemory })
}
