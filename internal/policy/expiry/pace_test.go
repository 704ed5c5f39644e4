package expiry

import (
	"testing"
	"time"
)

// clearFor plays rounds and steps, and returns how many short keys the last second has taken.
func clearFor(p *Pace, now *time.Duration, seconds, inflow int, hasSlack bool) (keys int) {
	const step = 10 * time.Millisecond
	for range seconds {
		keys = 0
		for i := range 100 {
			if *now += step; i%25 == 0 {
				p.Review(*now, true, hasSlack)
			}
			for range inflow / 100 {
				p.Added(nil)
			}
			keys += p.Take(*now) / minWeight
		}
	}
	return keys
}

func TestThePaceFollowsTheNodesSlackAndTheWriters(t *testing.T) {
	var p Pace
	var now time.Duration
	for _, c := range []struct {
		what            string
		seconds, inflow int
		hasSlack        bool
		least, most     int
	}{
		{"busy nodes", 1, 0, false, 30_000, 35_000},
		{"idle nodes", 4, 0, true, 500_000, 1_100_000},
		{"nodes that become busy", 2, 0, false, 30_000, 60_000},
		{"busy nodes and steady writers", 2, 100_000, false, 190_000, 210_000},
		{"after the writers have stopped", 10, 0, false, 30_000, 35_000},
	} {
		if keys := clearFor(&p, &now, c.seconds, c.inflow, c.hasSlack); keys < c.least || keys > c.most {
			t.Errorf("%s: %d keys a second", c.what, keys)
		}
	}
	if burst := p.Take(now+time.Hour) / minWeight; burst > 2000 {
		t.Errorf("an idle hour is followed by %d keys at once", burst)
	}
}
