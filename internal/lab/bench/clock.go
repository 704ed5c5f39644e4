package bench

import (
	"context"
	"math"
	"time"
)

// An instant is a time on this process's monotonic clock, in nanoseconds. Zero
// is before everything. Unlike a time.Time it is small and holds no pointer.
type instant int64

const never instant = math.MaxInt64

var origin = time.Now().Add(-time.Second)

func now() instant { return instant(time.Since(origin)) }

func (t instant) add(d time.Duration) instant { return t + instant(d) }

// since returns the time from earlier to t, which is infinite if t is never.
func (t instant) since(earlier instant) Millis {
	if t == never {
		return Millis(math.Inf(1))
	}
	return millis(time.Duration(t - earlier))
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

// await polls until done reports true.
func await(ctx context.Context, done func() bool) error {
	for !done() {
		if err := sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
