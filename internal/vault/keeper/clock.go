package keeper

import (
	"sync"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
)

// A Clock is one reading of the time of day, as most voters have it. No one node's clock dates a backup.
type Clock struct {
	Guess time.Time

	// The right time is between these. They are zero while the clocks are in doubt.
	Earliest, Latest time.Time
}

func (k *Keeper) now() time.Time { return k.node.Clock().Guess }

// maxUnwatched is the longest that the clocks may go unmeasured, for their skew to count as known.
const maxUnwatched = 2 * time.Second

// skews remembers the clocks' skew during the log that is not backed up yet. Every voter does, since any may store that.
type skews struct {
	mu           sync.Mutex
	older, newer calendar.Skew
	newerSince   time.Time
	since, last  time.Time // it has been measured without a break between these
}

// NoteSkew implements replica.Backups.
func (k *Keeper) NoteSkew(sinceEpoch time.Duration, skew calendar.Skew) {
	s, now := &k.skews, time.Unix(0, int64(sinceEpoch))
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.last).Abs() > maxUnwatched {
		s.since = now
	}
	s.last = now
	s.newer = s.newer.Union(skew)
}

// forget is called when the writes before a time have been backed up.
func (s *skews) forget(before time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if before.After(s.newerSince.Add(calendar.MaxDateError)) {
		s.older = s.newer
		s.newer = calendar.Skew{}
		s.newerSince = s.last
	}
}

// after returns the skew since a time, and whether it has been measured all that while.
func (s *skews) after(start time.Time) (_ calendar.Skew, isKnown bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.older.Union(s.newer), !s.since.IsZero() && !s.since.After(start)
}
