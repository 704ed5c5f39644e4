package batching

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const ms = time.Millisecond

// follow shows a Pace five seconds of a log whose origins write at these rates.
func follow(p *Pace, writeTime time.Duration, rates []int) {
	const beat = 50 * ms
	now := max(p.reviewedAt, awake.Start)
	for range 100 {
		for i, rate := range rates {
			p.Note(wire.Incarnation(i+1), rate/int(time.Second/beat))
		}
		now = now.Add(beat)
		p.Review(now, writeTime)
	}
}

func TestTheGapFollowsTheOriginsAndTheDistance(t *testing.T) {
	each := func(origins, rate int) []int { return slices.Repeat([]int{rate}, origins) }
	for name, c := range map[string]struct {
		rates       []int
		writeTime   time.Duration
		least, most time.Duration
	}{
		"a quiet cluster":           {each(30, 100), 200 * ms, 0, 0},
		"five busy origins":         {each(5, 60_000), 200 * ms, 0, 0},
		"one busy origin among 30":  {append(each(29, 20), 200_000), 200 * ms, 0, 0},
		"no distance":               {each(30, 10_000), 2 * ms, 0, 0},
		"ten busy origins":          {each(10, 30_000), 200 * ms, 19 * ms / 10, 21 * ms / 10},
		"thirty":                    {each(30, 10_000), 200 * ms, 58 * ms / 10, 61 * ms / 10},
		"thirty at twice the rate":  {each(30, 340), 200 * ms, 29 * ms / 10, 32 * ms / 10},
		"more than distance allows": {each(300, 1000), 160 * ms, 10 * ms, 10 * ms},
	} {
		p := New(0)
		if follow(p, c.writeTime, c.rates); p.Gap() < c.least || p.Gap() > c.most {
			t.Errorf("%s: the gap is %v, and should be from %v to %v", name, p.Gap(), c.least, c.most)
		}
	}
}

func TestOriginsThatHaveStoppedAreForgotten(t *testing.T) {
	p := New(0)
	follow(p, 200*ms, slices.Repeat([]int{10_000}, 30))
	for range 3 {
		follow(p, 200*ms, []int{10_000})
	}
	if p.Gap() != 0 || len(p.origins) != 1 || len(p.places) != 1 {
		t.Errorf("the gap is %v, and %d origins are remembered", p.Gap(), len(p.origins))
	}
}
