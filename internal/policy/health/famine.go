package health

import (
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

// Shared strain that lasts this long is a famine. Each one ends all probations once, so it must be rare.
const shortestFamine = 5 * time.Second

// A Famine is a time in which most voters are short of processor time. Holders are then barred
// by luck, and for longer each time, so their records say nothing once it is over.
type Famine struct {
	lasts       bool
	since, seen awake.Time
}

// Ends is told whether most voters are strained, and reports whether a famine has just ended.
func (f *Famine) Ends(now awake.Time, mostAreStrained bool) bool {
	switch {
	case mostAreStrained && !f.lasts:
		*f = Famine{lasts: true, since: now, seen: now}
	case mostAreStrained:
		f.seen = now
	case f.lasts && now > f.seen.Add(2*strainWindow):
		f.lasts = false
		return f.seen >= f.since.Add(shortestFamine)
	}
	return false
}
