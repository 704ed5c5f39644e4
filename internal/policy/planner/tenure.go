package planner

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	longestTenure = time.Hour

	// A tenure is remembered for this long after its end.
	tenureMemory = 10 * time.Minute

	mostTenures = 1024
)

// tenures keep a region that was added to some keys from being dropped for a while,
// which doubles each time that it has to be added again. So reads that come in
// bursts, or hover at a threshold, change the roster ever more seldom.
// They are oldest first.
type tenures []tenure

type tenure struct {
	roster.Span
	region string
	until  awake.Time
	length time.Duration
}

func (t tenure) concerns(span roster.Span, region string) bool {
	return t.region == region && t.Overlaps(span)
}

func (ts *tenures) add(now awake.Time, span roster.Span, region string, length time.Duration) {
	for _, t := range *ts {
		if t.concerns(span, region) {
			length = max(length, min(2*t.length, longestTenure))
		}
	}
	*ts = slices.DeleteFunc(*ts, func(t tenure) bool { return t.region == region && t.Span == span })
	*ts = append((*ts)[max(len(*ts)+1-mostTenures, 0):], tenure{span, region, now.Add(length), length})
}

func (ts *tenures) has(now awake.Time, span roster.Span, region string) bool {
	return slices.ContainsFunc(*ts, func(t tenure) bool { return now < t.until && t.concerns(span, region) })
}

func (ts *tenures) forget(now awake.Time) {
	*ts = slices.DeleteFunc(*ts, func(t tenure) bool { return now > t.until.Add(tenureMemory) })
}
