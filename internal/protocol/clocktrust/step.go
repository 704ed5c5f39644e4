package clocktrust

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// stepTolerance is the error of reading two clocks one after the other.
const stepTolerance = time.Millisecond

// stepDetector watches the wall clock against the monotonic one. The two may drift apart by
// wire.Drift. Any movement beyond that adds up, so many small steps count as one large one.
type stepDetector struct {
	last  wire.Time
	moved time.Duration // since the last step, less what drift explains
}

// read returns the size of the step that ends with this reading, or zero.
func (d *stepDetector) read(now wire.Time) (step time.Duration) {
	elapsed := now.Mono - d.last.Mono
	moved := d.moved + (now.Wall - d.last.Wall) - elapsed
	d.last = now

	drift := wire.Drift(elapsed)
	d.moved = moved - min(max(moved, -drift), drift)
	if d.moved.Abs() <= stepTolerance {
		return 0
	}
	d.moved = 0
	return moved
}
