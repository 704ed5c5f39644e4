package clock

import (
	"context"
	"time"
)

// Sleep waits for d of real time, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Beat sleeps until the next multiple of an interval, and reports false if ctx ended first.
// Chores that use it share their wakings, and to wake costs an idle process more than most chores do.
func Beat(ctx context.Context, interval time.Duration) bool { return Sleep(ctx, UntilBeat(interval)) }

// UntilBeat returns how long Beat would sleep.
func UntilBeat(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}
