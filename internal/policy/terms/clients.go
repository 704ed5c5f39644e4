package terms

import (
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

// A late log holds every read of a timed holder. With plain grants it holds the writes instead, and so, in every region,
// the reads that meet those writes and all that are queued behind them. Which is worse depends on the clients.
// That is asked only of a node that is alone in its region. Among many plain holders, some one is always late.
//
// The gate sees only the first waiting read of a connection whose replies come in order. So few reads wait
// there at once if the clients are of that kind, and thousands if they are not. That number, against the
// rate at which reads meet writes, says whether a stall of writes would stop most reads or hardly any.

const (
	// Plain grants serve better if more reads wait at once than meet a write in this long.
	// A stall would hold a quarter as many in five regions, so doubtful cases stay timed.
	meetingsWeight = 4 * time.Second

	meetingSpan = 2 * time.Second

	// Waits count for about this much time behind the horizons. A plain holder has none, so after waitsMemory it tries again.
	waitsSpan   = 2 * time.Second
	waitsMemory = 10 * time.Minute
)

// clients is what a holder has learnt of its readers.
type clients struct {
	meetingRate float64 // a second, in the last meetingSpan
	meetings    uint64  // at the end of that
	meetingsAt  awake.Time

	heldFor, waited time.Duration // while the horizons held its reads for so long, those waited so long in all
	allWaited       time.Duration // as of the last view
	heldAt          awake.Time
}

// note takes a view, and for how long the horizons have held reads since the last.
func (c *clients) note(v View, heldFor time.Duration) {
	if span := v.Now.Sub(c.meetingsAt); span >= meetingSpan {
		c.meetingRate = float64(v.Meetings-c.meetings) / span.Seconds()
		c.meetings, c.meetingsAt = v.Meetings, v.Now
	}
	if heldFor > 0 {
		c.heldAt = v.Now
	} else if v.Now > c.heldAt.Add(waitsMemory) {
		c.heldFor, c.waited = 0, 0
	}
	c.heldFor, c.waited, c.allWaited = c.heldFor+heldFor, c.waited+v.Waited-c.allWaited, v.Waited
	if c.heldFor > waitsSpan {
		c.heldFor, c.waited = c.heldFor/2, c.waited/2
	}
}

// preferPlain reports whether reads would clearly lose less if writes waited for this holder's late log.
func (c *clients) preferPlain() bool {
	return c.heldFor > 0 && c.waited.Seconds() > c.meetingRate*meetingsWeight.Seconds()*c.heldFor.Seconds()
}
