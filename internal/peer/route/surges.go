package route

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A burst is what a leader orders beyond this many times the log's late rate. It must be
	// at least minBurst bytes, and as much as that rate brings in minQueue.
	clearBurst = 1.4
	minBurst   = 64 << 10

	// A surge ends after this long, or a client that kept one going would keep a sick leader for ever.
	// Connections that have carried it for so long are no longer quiet.
	maxSurge = 4 * time.Second
)

// Surges is a leader's record of the large writes and the bursts that it has ordered.
//
// Voters see nothing of a large write until all of it has come. A burst that overflows a narrow link stops the
// log before its rate can show that the link is full. Only the leader knows in time, so its reports say so.
// A lost packet or a dead lane makes no surge, since that goes by what is ordered and not by what is waiting.
type Surges struct {
	large, burst surge

	excess  float64 // bytes
	notedAt awake.Time
}

// A surge lasts until its slots are chosen.
type surge struct {
	last  wire.Slot
	since awake.Time // from when one of them has always been unchosen
}

// Note is told of each entry that the leader orders, and of the log's late rate in bytes a second.
func (s *Surges) Note(now awake.Time, e *wire.Entry, chosen wire.Slot, rate float64) {
	if e.Size() >= LargeWrite {
		s.large.extend(now, e.Slot, chosen)
		return
	}
	usual := max(clearBurst*rate, minRate) * (now.Sub(s.notedAt)).Seconds()
	limit := max(minBurst, rate*minQueue.Seconds())
	s.excess = min(max(s.excess-usual, 0), limit) + float64(e.Size())
	s.notedAt = now
	if s.excess >= limit {
		s.burst.extend(now, e.Slot, chosen)
	}
}

// Flags returns what the leader's reports should say.
func (s *Surges) Flags(now awake.Time, chosen wire.Slot) (flags wire.Flags) {
	if s.large.lasts(now, chosen) {
		flags |= wire.LargeWrite
	}
	if s.burst.lasts(now, chosen) {
		flags |= wire.Burst
	}
	return flags
}

func (s *surge) extend(now awake.Time, slot, chosen wire.Slot) {
	if s.last <= chosen {
		s.since = now
	}
	s.last = slot
}

func (s *surge) lasts(now awake.Time, chosen wire.Slot) bool {
	return s.last > chosen && now < s.since.Add(maxSurge)
}
