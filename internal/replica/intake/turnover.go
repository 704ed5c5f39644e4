package intake

import (
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

// An input lasts for about as long as the cluster takes to write one half of the window (R34). If that is less than a write's
// time, the log defers the far origins' writes again and again, while the near ones keep the window turning.
//
// Every node sees the halves pass. So each origin scales what its heavy users may have in flight, until a half lasts
// for writesPerHalf of its writes. Together they settle there, however many they are, and without a message.
const writesPerHalf = 3

// A turnover is the pace at which the window's halves pass. The zero turnover holds nothing back.
type turnover struct {
	start    uint64 // the window's, as last seen
	turnedAt awake.Time

	peak     int           // the most bytes that this node has had in flight during the present half
	lastPeak int           // and during the one before
	lasted   time.Duration // which took so long
}

func (t *turnover) note(now awake.Time, start uint64, inFlight int) {
	if start != t.start {
		*t = turnover{start: start, turnedAt: now, lastPeak: t.peak, lasted: now.Sub(t.turnedAt)}
	}
	t.peak = max(t.peak, inFlight)
}

// outrunsWindow reports whether this node has its part of a window that turns quickly. The bound is lifted gradually.
func (in *Intake) outrunsWindow(now awake.Time) bool {
	t, wanted := &in.turnover, writesPerHalf*in.cfg.Gauge.WriteTime()
	lasts := max(t.lasted, now.Sub(t.turnedAt))
	if t.start == 0 || lasts >= 2*wanted {
		return false
	}
	least := in.windowRoom / len(in.cfg.Peers.View().Members) // for an origin that had little until now
	return in.unfinishedBytes() >= max(int(float64(t.lastPeak)*lasts.Seconds()/wanted.Seconds()), least)
}

func (in *Intake) unfinishedBytes() int { return in.cfg.Flight.Bytes + in.all.Bytes }
